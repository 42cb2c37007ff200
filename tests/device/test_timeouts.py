"""A sensor's client, and a daemon that takes its calls and never answers."""

import socket
import time
from pathlib import Path

import pytest

from frostline.device.sensor import NoReply, Sensor
from tests.support.commands import frostline

pytestmark = pytest.mark.slow

UNBOUNDED_S = 50  # a reply may take 60


@pytest.mark.parametrize(
    "words", [("fate", "0-0-0"), ("submit", "frost"), ("submit", "--csv", "scenarios/borehole.csv")]
)
def test_a_timeout_is_kept_while_the_daemon_is_paused(tmp_path: Path, words: tuple[str, ...]) -> None:
    with socket.create_server(str(tmp_path / "s"), family=socket.AF_UNIX):
        began_s = time.monotonic()
        result = frostline("sensor", words[0], tmp_path / "s", *words[1:], "--timeout", 0.1)
    assert time.monotonic() - began_s < UNBOUNDED_S
    assert result.exit_code == 3 and "did not answer" in result.stderr


def test_the_client_itself_gives_up_sooner_than_it_would_wait_for_a_reply(tmp_path: Path) -> None:
    reply_within_s = 3
    with socket.create_server(str(tmp_path / "s"), family=socket.AF_UNIX):
        began_s = time.monotonic()
        with pytest.raises(NoReply):
            Sensor(tmp_path / "s", reply_within_s).wait("0-0-0", timeout_s=0.1)
    assert time.monotonic() - began_s < reply_within_s


def test_a_timeout_that_is_no_number_is_refused(tmp_path: Path) -> None:
    result = frostline("sensor", "submit", tmp_path / "s", "frost", "--timeout", "nan")
    assert result.exit_code == 2 and "not a number" in result.stderr
