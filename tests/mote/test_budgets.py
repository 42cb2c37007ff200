"""Promise 6 from the inside: tables have caps that add up to 64 KB, and frames have a budget."""

from pathlib import Path

import pytest

from frostline.formats.cargo import CARGO_BYTES
from frostline.formats.frames import Copy, Hello, NoCopy, RosterRequest, RoundName
from frostline.formats.marks import HERE
from frostline.formats.survey import DIRECT, FRAMES_PER_HOUR, HOUR_S, MOTES_MAX, Survey
from frostline.formats.waves import SUMS
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.mote.pages.branch import _CHILDREN_MAX
from frostline.mote.refill.serving import TAGS
from frostline.mote.sizes import room_of, shape_of
from frostline.mote.store.store import NoRoom
from frostline.mote.time.clock import HEARTBEAT_S
from frostline.sim.flash import MemoryFlash
from tests.support.mote_host import MoteHost, blank
from tests.support.ram_tables import (
    assert_small_tables_are_small,
    assert_within_caps,
    packed_bytes,
)
from tests.support.scripted_round import changed, report_for, tell
from tests.support.small_mesh import FULL_SIZE, FailingFlash, fail, small_mesh
from tests.support.stages import GATHERING, REPORTED, SERVING, branch_of, children_of, stage_of
from tests.support.stored import FOR_ALL_PAGES, MANY_BATCHES, pending_on, store_page

LARGER = [(30_000, 800), (12_000, 3_200), (30_000, 8_000), (30_000, 1_199)]  # motes, and k


@pytest.mark.parametrize(("motes", "k"), [(3_000, 800), *LARGER])
@pytest.mark.parametrize("link_layer", [DIRECT, DEFAULT_SLEEPING])
def test_the_caps_add_up_to_64_kb(motes: int, k: int, link_layer: str) -> None:
    config = Survey("large", motes, k, "", bytes(32), link_layer=link_layer).config_of(0)
    shape = shape_of(config)
    packed = packed_bytes(config, shape)
    assert sum(packed.values()) <= 64 * 1024, packed
    assert room_of(config).longest_window_hours() >= 48


@pytest.mark.parametrize("link_layer", [DIRECT, DEFAULT_SLEEPING])
@pytest.mark.parametrize("window_hours", [48, 168])
def test_the_caps_add_up_in_small_surveys_too(link_layer: str, window_hours: int) -> None:
    for k in 2, 10, 20, 40, 80, 120, 200, 400:
        config = Survey("small", 4 * k, k, "", bytes(32), window_hours, link_layer=link_layer).config_of(0)
        assert sum(packed_bytes(config, shape_of(config)).values()) <= 64 * 1024, k


@pytest.mark.long
@pytest.mark.parametrize("radio", [{}, {"model": "cc2420"}], ids=["ideal", "cc2420"])
def test_every_container_in_a_round_is_in_the_sum_and_within_its_cap(tmp_path: Path, radio: dict) -> None:
    simulator = small_mesh(tmp_path, radio=radio | {"neighbours": 12, "loss": 0.1})
    states = set()
    while simulator.hour < 2 and not any(entry.sealed_at_s for entry in simulator.ledger):
        for _ in range(20):  # on the ideal radio a stage may last less than a second
            simulator.run_until(simulator.hour + 0.1 / HOUR_S)
            if states and set(map(stage_of, simulator.mesh.cores.values())) - states - {""}:
                break
        for at, mote in enumerate(simulator.mesh.cores.values()):
            if (stage := stage_of(mote)) and (at % 8 == 0 or stage not in states):
                states.add(stage)
                assert_within_caps(mote)
                assert_small_tables_are_small(mote)
    assert states >= {GATHERING, REPORTED, SERVING}


def test_a_table_that_is_not_in_the_sum_or_is_over_its_cap_is_caught(host: MoteHost) -> None:
    assert_small_tables_are_small(host.mote)
    host.mote._refill._peers += range(100)
    with pytest.raises(AssertionError, match="100 entries in Refill"):
        assert_small_tables_are_small(host.mote)
    host.mote._refill.novelty = []
    with pytest.raises(AssertionError, match="novelty is in no table"):
        assert_small_tables_are_small(host.mote)


@pytest.mark.parametrize("name", ["Flood._awaited", "Flood._failed", "an entry of Ways._lists"])
def test_a_column_or_a_list_within_an_entry_that_grows_is_caught(host: MoteHost, name: str) -> None:
    while not stage_of(host.mote):
        host.wait(1)
    flood = branch_of(host.mote).flood
    assert_small_tables_are_small(host.mote)
    if name.startswith("an entry"):
        host.mote.rounds._courier.ways._lists[1] = dict.fromkeys(range(200), 0)
    else:
        getattr(flood, name.removeprefix("Flood.")).extend(range(200))
    with pytest.raises(AssertionError, match=f"200 entries in {name}"):
        assert_small_tables_are_small(host.mote)


def test_a_crowd_of_children_with_readings_fits() -> None:
    host = MoteHost(config=FULL_SIZE)
    while not stage_of(host.mote):
        host.wait(1)
    for child in range(1, 1_000):
        host.hear(child, blank(Hello))
        report = report_for(branch_of(host.mote).wave, 2, [child], HERE)
        tell(host, child, changed(report, cargo=[bytes(CARGO_BYTES)] * 20))
    assert len(children_of(host.mote)) == _CHILDREN_MAX
    assert_within_caps(host.mote)
    assert_small_tables_are_small(host.mote)


def test_huge_numbers_from_neighbours_overfill_no_frame() -> None:
    """The host fails on a long frame."""
    host, huge = MoteHost(config=FULL_SIZE), (1 << 49) - 1
    for tick in range(1 << 23, (1 << 23) + 20):
        store_page(host.mote, RoundName(tick, 1 << 31), MANY_BATCHES)
    host.wait(HOUR_S)
    for field in "tag", "since_tick", "piece":
        host.hear(MOTES_MAX - 1, FOR_ALL_PAGES._replace(tag=TAGS - 1)._replace(**{field: huge}))
    assert host.said(Copy) and host.said(NoCopy)
    host.sent.clear()
    while not stage_of(host.mote):
        host.wait(1)
    for child in range(1, 30):
        tell(
            host,
            child,
            changed(report_for(branch_of(host.mote).wave, huge, [child], HERE), sums=[huge] * SUMS),
        )
    host.wait(HOUR_S)


def test_settled_readings_make_way_and_pending_ones_never(host: MoteHost) -> None:
    host.offer()
    first = host.mote.state.readable(*pending_on(host.mote))
    for _ in range(70):
        host.offer_a_segment()
        host.mote.source.seal(
            [one for one in pending_on(host.mote) if host.mote.state.readable(one) != first]
        )
    for life in host, host.reboot():
        assert_within_caps(life.mote)
        assert [own.sealed for own in life.pull().readings].count(False) == 1


def test_rounds_long_gone_do_not_crowd_out_new_ones(host: MoteHost) -> None:
    with pytest.raises(NoRoom):
        for number in range(100):
            store_page(host.mote, RoundName(number, 0), MANY_BATCHES)
    host.wait(10)
    host.tell_time(host.clock_s)
    host.wait(host.mote.state.store.room.kept_s + HOUR_S)
    host.wait(10)
    host.tell_time(host.clock_s)
    store_page(host.mote, RoundName(0, 1), MANY_BATCHES)
    host = host.reboot()
    assert_within_caps(host.mote)
    store_page(host.mote, RoundName(0, 2), MANY_BATCHES)


@pytest.mark.parametrize("config", [None, FULL_SIZE], ids=["small", "full size"])
def test_no_pestering_and_no_reboot_breaks_the_frame_budget(config) -> None:
    host, sent = MoteHost(config=config), 0
    for _ in range(2):
        for _ in range(899):
            host.hear(1, RosterRequest(0))
            host.wait(1)
            host.hear(1, RosterRequest(0))
            host.wait(1)
        sent += len(host.sent)
        host = host.reboot()
    assert FRAMES_PER_HOUR // 3 < sent <= FRAMES_PER_HOUR


@pytest.mark.long
@pytest.mark.parametrize("up_s", [0.1, 1.4, 45, 400])
def test_a_reboot_loop_keeps_the_frame_budget_in_any_sixty_minutes(up_s: float) -> None:
    host, sent_s = MoteHost(), []
    while host.clock_s < 1.3 * HOUR_S:
        for _ in range(max(int(up_s), 1)):
            host.hear(1, RosterRequest(0))
            host.wait(min(up_s, 1.4))
            sent_s += [host.clock_s] * len(host.sent)
            host.sent.clear()
        host = host.reboot(down_s=2)
    assert all(
        later - earlier > HOUR_S for earlier, later in zip(sent_s, sent_s[FRAMES_PER_HOUR:], strict=False)
    )


@pytest.mark.parametrize("operation", ["program", "sync"])
def test_reboots_on_a_flash_that_takes_no_writes_keep_the_frame_budget(
    host: MoteHost, operation: str
) -> None:
    """It can serve as a relay again once its flash works."""
    image, sent = host.flash.snapshot(), 0
    while host.clock_s < HOUR_S - 600:
        host = MoteHost(FailingFlash(chip := MemoryFlash(image), operation), host.clock_s + 1)
        for _ in range(400):
            host.hear(1, RosterRequest(0))
            host.wait(1.4)
        sent += len(host.sent)
    assert sent <= FRAMES_PER_HOUR
    host.wait(HOUR_S)
    assert not host.mote.radio.budget.frames_left() and host.visit()
    setattr(host.flash, operation, getattr(chip, operation))
    host.wait(HEARTBEAT_S + 1)
    assert host.mote.radio.budget.frames_left() > FRAMES_PER_HOUR // 2


@pytest.mark.parametrize("unheard_s", [20, 90])
def test_a_mote_whose_budget_is_spent_outlasts_the_drones_approach(host: MoteHost, unheard_s: int) -> None:
    def replies_to_a_probe() -> bool:
        host.jump(1)
        host.mote.radio.budget.take_answer()
        return host.mote.radio.budget.take_unproven(is_new=True, is_probe=True)

    host = MoteHost(FailingFlash(MemoryFlash(host.flash.snapshot()), "program"), 1)
    for _ in range(unheard_s):
        replies_to_a_probe()
    assert any(replies_to_a_probe() for _ in range(16)) and host.visit()


@pytest.mark.parametrize("up_hours", [0, 2])
def test_a_mote_sends_no_frame_that_a_boot_would_forget(host: MoteHost, up_hours: int) -> None:
    def pester(host: MoteHost) -> int:
        for _ in range(1_000):
            host.hear(1, RosterRequest(0))
            host.wait(1.4)
        return len(host.sent)

    chip = MemoryFlash(host.flash.snapshot())
    host = MoteHost(FailingFlash(chip, "program" if up_hours else "nothing"), 1)
    host.flash.program = fail
    host.wait(up_hours * HOUR_S)
    host.sent.clear()
    assert pester(host) + pester(MoteHost(chip, host.clock_s + 1)) <= FRAMES_PER_HOUR


def test_damage_that_takes_the_count_of_frames_does_not_break_the_budget(host: MoteHost) -> None:
    while len(host.sent) < 1_400:
        host.hear(1, RosterRequest(0))
        host.wait(1)
    before = len(host.sent)
    for offset in range(30, len(host.flash.snapshot()[0][:4_000].rstrip(b"\xff")), 9):
        host.flash.program(offset, bytes(2))
    host.flash.sync()
    host = host.reboot()
    while host.clock_s < HOUR_S:
        host.hear(1, RosterRequest(0))
        host.wait(1)
    assert before + len(host.sent) <= FRAMES_PER_HOUR
