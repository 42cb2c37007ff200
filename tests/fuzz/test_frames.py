from frostline.formats.frames import KINDS, Phase
from tests.fuzz.frames import run


def test_hostile_frames_at_every_stage_do_no_harm():
    reached = run(seed=1, cases=60_000)
    assert reached.keys() >= {"random", "mutated", "replayed", "between rounds", "Coded"}
    assert reached.keys() >= {kind.__name__ for kind in KINDS}
    assert reached.keys() >= {f"at {stage.name}" for stage in Phase if stage < Phase.VERDICT}
