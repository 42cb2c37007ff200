"""Whole motes are played again under MicroPython, in a capped heap.

Every order to the radio with its frames, every reply to the drone, every alarm, every fate of a reading and
every use of the flash must be CPython's.
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from frostline.mote.events import DamageFound, FlashFailed, KeyChanged, Resized, RoundDecided, RoundJoined
from frostline.testbed.traces import records
from micro.interpreter import REPLAY, WHOLE_HEAP_KB, Failed, under_cpython, under_micropython
from tests.support.micro.hard_life import YEAR_HOURS, record
from tests.support.micro.replay import records_of


@pytest.mark.long
def test_a_leaf_a_relay_and_an_owner_do_under_micropython_all_that_they_did(micropython, tmp_path):
    traces, events = record(tmp_path)
    sealed = Counter(mote for mote, event in events if isinstance(event, RoundDecided) and event.sealed)
    children = Counter(event.parent for _, event in events if isinstance(event, RoundJoined))
    *others, owner = sorted(traces, key=sealed.__getitem__)
    leaf, *_, relay = sorted(others, key=children.__getitem__)
    assert sealed[owner] and children[relay] > children[leaf]
    befell = {type(event) for mote, event in events if mote in (leaf, relay, owner)}
    assert befell >= {DamageFound, FlashFailed, KeyChanged, Resized}

    chosen = [traces[mote] for mote in (leaf, relay, owner)]
    with ThreadPoolExecutor() as pool:
        summaries = list(pool.map(partial(under_micropython, REPLAY, heap_kb=WHOLE_HEAP_KB), chosen))

    for trace, summary in zip(chosen, summaries, strict=True):
        assert summary == under_cpython(REPLAY, trace)
        boots, calls, frames, writes = map(int, summary.split()[::2])
        assert boots >= 3 and calls > 500 and frames > 300 and writes > 50
        given = records_of(trace, records.CALL)
        assert {call[1] for call in given} >= {"handle_radio", "handle_timer", "handle_request"}
        assert given[-1][2][-1] > YEAR_HOURS * 3_600
    fates = [
        fate for trace in chosen for end in records_of(trace, records.END) if end[3] for fate in end[3][2]
    ]
    assert "sealed" in dict(fates).values()
    assert_a_changed_bit_is_found(traces[leaf], tmp_path / "changed")


def assert_a_changed_bit_is_found(trace, changed):
    actions = [order[3] for _, order in records_of(trace, records.ORDER) if order and order[3]]
    frame = [action[3][0] for action in actions if action[0] == "Transmit" and action[3]][100]
    changed.write_bytes(trace.read_bytes().replace(frame, frame[:-1] + bytes((frame[-1] ^ 1,))))
    with pytest.raises(Failed, match="Differs: call"):
        under_micropython(REPLAY, changed, heap_kb=WHOLE_HEAP_KB)
