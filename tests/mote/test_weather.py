"""Where only use measures a link, a spell of heavy loss must not leave a mote wrong about its links."""

from frostline.mote.link.neighbours import NeighbourTable

GOOD, POOR = (1, 2, 3), 4


def _measure(table: NeighbourTable, mote: int, prr: float, bursts: int) -> None:
    link = table.meet(mote)
    for _ in range(bursts):
        table.watch_for_recovery(link, round(20 * prr), 20)
        link.take_report(prr)
        link.note_burst(round(20 * prr), 20)
    table.refresh()


def _in_heavy_loss() -> NeighbourTable:
    """The poor link is not used meanwhile, and so seems the best."""
    table = NeighbourTable(0)
    _measure(table, POOR, 0.5, 5)
    for prr, bursts in (0.95, 5), (0.35, 30):
        for mote in GOOD:
            _measure(table, mote, prr, bursts)
    assert all(table[mote].prr_min < 0.4 < table[POOR].prr_min for mote in GOOD)
    return table


def test_links_keep_their_order_under_heavy_loss() -> None:
    table = _in_heavy_loss()
    assert all(table.link_cost(mote) < table.link_cost(POOR) for mote in GOOD)


def test_one_good_burst_restores_all_the_links_that_fell() -> None:
    table = _in_heavy_loss()
    _measure(table, GOOD[0], 0.95, 1)
    assert all(table[mote].prr_min > 0.8 for mote in GOOD)
    assert table[POOR].prr_min <= 0.5
