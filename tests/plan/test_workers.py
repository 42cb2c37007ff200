"""A plan's workers, which answer questions side by side and work ahead."""

import multiprocessing
import os
import signal
from contextlib import closing

import pytest

from frostline.errors import UserError
from frostline.plan.workers import Questions, Workers


def never() -> bool:
    while True:
        signal.pause()


def test_work_that_an_answer_has_made_needless_is_ended() -> None:
    workers = Workers(3)

    def wanted() -> Questions:
        return {} if workers.answers.get("first") else {"first": lambda: True, "second": never}

    workers.work(wanted)
    assert workers.answers == {"first": True} and not multiprocessing.active_children()


def test_an_urgent_question_takes_the_place_of_one_that_can_wait() -> None:
    def wanted() -> Questions:
        urgent = {"a": never, "b": lambda: False} if "first" in workers.answers else {"first": lambda: True}
        return {**urgent, "later": never}

    with closing(workers := Workers(2)):
        workers.work(wanted, lambda: "b" in workers.answers)
        assert workers.answers == {"first": True, "b": False} and len(multiprocessing.active_children()) == 1
    assert not multiprocessing.active_children()


def test_one_job_asks_only_what_is_needed() -> None:
    workers = Workers()
    workers.work(lambda: {} if workers.answers else {"first": lambda: False, "second": never})
    assert workers.answers == {"first": False}


def fail() -> bool:
    raise UserError("the disk is full")


def die() -> bool:
    os.kill(os.getpid(), signal.SIGKILL)
    return True


@pytest.mark.parametrize(("answer", "said"), [(fail, "the disk is full"), (die, "give fewer --jobs")])
def test_a_worker_that_fails_gives_no_answer(answer, said: str) -> None:
    with closing(workers := Workers(2)), pytest.raises(UserError, match=said):
        workers.work(lambda: {"question": answer})
    assert not workers.answers
