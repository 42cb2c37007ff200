"""Stories of two or three motes: calls, acknowledgements, trains and replies."""

import pytest

from frostline.formats.csl import Call, open_ack, open_call
from tests.support.csl_field import KEY, RADIOS, Field, Note, bulk, clique, note, settled


@pytest.fixture(params=RADIOS)
def field(request: pytest.FixtureRequest) -> Field:
    """What was said while they settled is forgotten."""
    field = settled(clique(3), RADIOS[request.param])
    field.aired.clear()
    return field


def frames_at(field: Field, mote: int) -> list[bytes]:
    return [frame for _, frame in field.nodes[mote].got]


def calls(field: Field, mote: int, to: int) -> list[tuple[float, Call]]:
    opened = ((aired.at_s, open_call(KEY, mote, to, aired.frame)) for aired in field.aired)
    return [(at_s, call) for at_s, call in opened if call]


def acks(field: Field, mote: int) -> int:
    return sum(open_ack(KEY, mote, aired.frame) is not None for aired in field.aired)


def lose_acks(field: Field, mote: int, count: int) -> None:
    """Wait until that mote has acknowledged so many calls in vain."""
    field.lose(lambda sender, _: sender == mote)
    assert field.wait_for(lambda: acks(field, mote) == count, 60, step_s=0.05)
    field.heal()


def sample_often(field: Field) -> None:
    """Each mote then hears the others say so."""
    for mote in field.nodes:
        field.call(mote).layer.expect_calls("test", 0.25, 0, 600)
    assert field.reaches(0, 1) and field.reaches(0, 2)
    field.aired.clear()
    for node in field.nodes.values():
        node.got.clear()


def test_a_message_takes_one_call_and_reaches_only_its_callee(field: Field) -> None:
    field.send(0, 1, [note(b"one"), note(b"two")])
    assert field.nodes[0].is_sending()
    field.wait(field.nodes[0].layer.latency_s(1) + 0.5)
    assert field.nodes[1].got == [(0, b"one"), (0, b"two")] and not field.nodes[2].got
    assert not field.nodes[0].is_sending()
    assert len(field.wait(60).aired) == 2


def test_a_lost_acknowledgement_gives_no_duplicate(field: Field) -> None:
    field.send(0, 1, [note(b"once")])
    lose_acks(field, 1, 2)
    field.wait(60)
    assert len(calls(field, 0, 1)) == 3
    assert frames_at(field, 1) == [b"once"]


def test_a_message_that_is_said_twice_arrives_twice(field: Field) -> None:
    for _ in range(2):
        field.send(0, 1, [note(b"again")])
        field.wait(10)
    assert frames_at(field, 1) == [b"again"] * 2


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_new_message_is_not_taken_for_the_repeat_of_one_whose_acknowledgement_was_lost(
    field: Field, is_cancelled: bool
) -> None:
    field.send(0, 1, [note(b"old")])
    lose_acks(field, 1, 1)
    if is_cancelled:
        field.wait(0.5).call(0).layer.cancel(Note, 1)
    field.send(0, 1, [note(b"new")])
    assert frames_at(field.wait(60), 1) == [b"old", b"new"]


def test_a_train_whose_acknowledgement_was_lost_is_sent_once_and_its_question_follows_it(
    field: Field,
) -> None:
    train = bulk(20)
    field.send(0, 1, [*train, note(b"had them?")])
    lose_acks(field, 1, 1)
    field.wait(60)
    frames = [parcel.frame for parcel in train]
    assert [aired.frame for aired in field.aired if aired.frame in frames] == frames
    assert frames_at(field, 1) == [*frames, b"had them?"]


def test_a_burst_too_long_for_one_train_arrives_whole_and_in_order(field: Field) -> None:
    parcels = [*bulk(120), note(b"had them?")]
    field.send(0, 1, parcels)
    assert frames_at(field.wait(60), 1) == [parcel.frame for parcel in parcels]


def test_a_shared_train_goes_once_and_each_neighbour_hears_it(field: Field) -> None:
    sample_often(field)
    frames = [parcel.frame for parcel in bulk(12)]
    mac = field.call(0).layer
    mac.share(frames, [1, 2])
    field.send(0, 2, [note(b"had them?")])
    assert not mac.can_share()
    field.wait(10)
    assert [aired.frame for aired in field.aired if aired.frame in frames] == frames
    assert (frames_at(field, 1), frames_at(field, 2)) == (frames, [*frames, b"had them?"])
    assert mac.can_share()


def test_a_shared_train_does_not_wait_for_a_neighbour_that_is_gone(field: Field) -> None:
    sample_often(field)
    field.switch_off(2)
    frames = [parcel.frame for parcel in bulk(5)]
    field.call(0).layer.share(frames, [1, 2])
    assert frames_at(field.wait(10), 1) == frames and field.nodes[0].layer.can_share()


@pytest.mark.parametrize("erases", [0, 1])
def test_a_reply_needs_no_wait_for_a_sample_even_if_flash_is_erased_first(field: Field, erases: int) -> None:
    def answer(sender: int, _: bytes) -> None:
        field.flashes[1].erases += erases
        field.nodes[1].layer.post(note(b"answer"), sender)

    field.nodes[1].on_frame = answer
    field.send(0, 1, [note(b"question")])
    field.wait(30)
    [(asked_s, _)], [(answered_s, _)] = calls(field, 0, 1), calls(field, 1, 0)
    assert frames_at(field, 0) == [b"answer"] and answered_s - asked_s < 0.2


def test_a_reply_stands_for_an_acknowledgement_that_was_lost(field: Field) -> None:
    field.nodes[1].on_frame = lambda sender, _: field.nodes[1].layer.post(note(b"answer"), sender)
    field.lose(lambda sender, _: sender == 1 and not acks(field, 1))
    field.send(0, 1, [note(b"question")])
    field.wait(60)
    assert not next(aired for aired in field.aired if aired.sender == 1).receivers
    assert frames_at(field, 0) == [b"answer"] and len(calls(field, 0, 1)) == 1


def test_two_callers_that_cannot_sense_each_other_both_get_through() -> None:
    field = settled({(0, 1): 1.0, (1, 0): 1.0, (1, 2): 1.0, (2, 1): 1.0})
    for mote in 0, 2:
        field.send(mote, 1, [note(bytes(60))])
    field.wait(120)
    assert field.air.collisions and sorted(sender for sender, _ in field.nodes[1].got) == [0, 2]


def test_a_silent_neighbour_is_given_up_and_a_brief_try_is_no_verdict(field: Field) -> None:
    field.switch_off(1)
    mac = field.nodes[0].layer
    field.send(0, 1, [note(b"hello?")])
    mac.try_briefly(1)
    assert field.wait_for(lambda: not field.nodes[0].is_sending(), 120)
    brief = len(calls(field, 0, 1))
    assert not mac.failures(1)
    field.send(0, 1, [note(b"hello?")])
    assert field.wait_for(lambda: not field.nodes[0].is_sending(), 120)
    assert mac.failures(1) == 1 and len(calls(field, 0, 1)) > 2 * brief
    assert field.reaches(0, 2)
