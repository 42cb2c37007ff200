"""A host gives its events to one observer at a time."""

from types import SimpleNamespace

import pytest

from frostline.errors import UserError
from frostline.record.events import Drained
from frostline.testbed.cluster.host import ObserverService
from frostline.testbed.cluster.observer import LOG_NAME, Observer
from frostline.testbed.cluster.outbox import Outbox
from tests.support.cluster.parts import cluster


def test_an_observer_on_another_folder_is_refused_and_the_first_may_restart(tmp_path):
    run, outbox = cluster(1), Outbox(tmp_path / "outbox", 0)
    service = ObserverService(run.config, None, outbox, None)
    outbox.add(Drained(1.0, 1))

    def fetch_once(name):
        with Observer(run, None, tmp_path / name, 3_600) as observer:

            def ask(request, _):
                observer._stopping.set()
                return service.answer(request)

            observer._channel_to = lambda _: SimpleNamespace(ask=ask, close=lambda: None)
            observer._fetch_events(0)

    fetch_once("first")
    with pytest.raises(UserError, match=r"another observer .*first"):
        fetch_once("second")
    fetch_once("first")
    assert (tmp_path / "first" / LOG_NAME).read_bytes() and not (tmp_path / "second" / LOG_NAME).read_bytes()
