from frostline.formats.frames import KINDS
from frostline.mote.round.states import TRANSITIONS
from tests.fuzz.frames import run


def test_hostile_frames_at_every_state_do_no_harm():
    reached = run(seed=1, cases=60_000)
    assert reached.keys() >= {"random", "mutated", "replayed", "between rounds", "Coded"}
    assert reached.keys() >= {kind.__name__ for kind in KINDS}
    assert reached.keys() >= {f"at {state.name}" for state, exits in TRANSITIONS.items() if exits}
