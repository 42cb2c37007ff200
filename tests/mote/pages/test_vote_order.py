"""Prompt votes come in the order in which their waves were called."""

from itertools import permutations

from frostline.mote.pages.order import VoteOrder

WAVES = b"a", b"b", b"c"


def test_a_late_report_or_a_wave_of_an_earlier_boot_gives_no_prompt_vote():
    order = VoteOrder()
    order.join(b"a")
    assert not order.take_turn(b"a", False, [])
    assert not VoteOrder().take_turn(b"a", True, [])
    order.leave(b"a")
    assert not order.take_turn(b"a", True, [])


def test_a_wave_has_one_prompt_vote():
    order = VoteOrder()
    order.join(b"a")
    assert [order.take_turn(b"a", True, [b"a"]) for _ in range(2)] == [True, False]


def test_overlapping_waves_are_both_prompt_if_the_second_names_the_first():
    for named, is_prompt in ([b"a"], True), ([], False):
        order = VoteOrder()
        order.join(b"a")
        order.join(b"b")
        assert order.take_turn(b"a", True, [])
        assert order.take_turn(b"b", True, named) == is_prompt


def histories(done=()):
    """Every order of joining three waves, their calls, and the votes that follow both."""
    steps = [
        (step, wave)
        for wave in WAVES
        for step in ("join", "call", "vote")
        if (step, wave) not in done and (step != "vote" or {("join", wave), ("call", wave)} <= set(done))
    ]
    if not steps:
        yield done
    for step in steps:
        yield from histories((*done, step))


def test_prompt_votes_ascend_in_every_history_of_three_waves():
    seen = set()
    for history in histories():
        order, called, early, prompt = VoteOrder(), [], set(), []
        for step, wave in history:
            if step == "call":
                called.append(wave)
            elif step == "join":
                order.join(wave)
                early |= {wave} - set(called)
            elif order.take_turn(wave, wave in early, called[: called.index(wave)]):
                prompt.append(wave)
        assert prompt == sorted(prompt, key=called.index), history
        seen.add(tuple(prompt))
    assert seen >= set(permutations(WAVES))
