from tests.fuzz.answers import run


def test_hostile_files_change_nothing():
    reached = run(seed=1, cases=1500)
    assert reached.keys() == {"ignored", "named", "harmless"}
