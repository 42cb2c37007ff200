"""The simulator's heap, in C and in Python."""

import gc
import math
import random
import weakref

import pytest


@pytest.fixture(params=["agenda", "native_agenda"])
def kind(request):
    return pytest.importorskip(f"frostline.sim.{request.param}", reason="it was not built").Agenda


def test_items_come_by_time_then_priority_then_arrival(kind):
    agenda, waiting, rng = kind(), [], random.Random(1)
    for serial in range(3_000):
        entry = rng.randrange(-5, 40) / 2, rng.randrange(7), serial
        agenda.push(*entry[:2], entry)
        waiting.append(entry)
        while rng.random() < (0.3 if serial < 2_000 else 0.9):
            end_s, first = rng.randrange(40) / 2, min(waiting, default=(math.inf,))
            assert agenda.next_s() == first[0]
            assert agenda.pop_by(end_s) == (waiting.pop(waiting.index(first)) if first[0] <= end_s else None)
    assert agenda.added == 3_000
    assert list(iter(lambda: agenda.pop_by(math.inf), None)) == sorted(waiting)


def test_a_mesh_that_only_its_own_agenda_holds_is_collected(kind):
    class Mesh:
        pass

    mesh = Mesh()
    mesh.agenda = kind()
    mesh.agenda.push(1, 0, mesh)
    watcher = weakref.ref(mesh)
    del mesh
    gc.collect()
    assert watcher() is None
