"""`--pcap`, as tshark reads it."""

import random
import shutil
import subprocess
from collections import Counter
from pathlib import Path

import pytest

from frostline.errors import UserError
from frostline.formats.csl import Ack, Beacon, Call, Train, pack_ack, pack_beacon, pack_call
from frostline.formats.hops import Fragment, Hop
from frostline.formats.survey import FRAME_BYTES, MOTES_MAX
from frostline.formats.waves import Outcome, Report, Wave
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.sim.eavesdropping import kinds_in
from frostline.testbed.pcap import capture, mac_frame
from tests.support.commands import program
from tests.support.small_mesh import play_mesh
from tests.support.stub_motes import rows, write_toy

pytestmark = pytest.mark.slow

KEY = bytes(32)
needs_tshark = pytest.mark.skipif(not shutil.which("tshark"), reason="tshark is not installed")


def dissect(pcap: Path, *fields: str, flags: tuple[str, ...] = ()) -> list[tuple[str, ...]]:
    command = ["tshark", *flags, "-r", pcap, "-T", "fields", *(f"-e{field}" for field in fields)]
    lines = subprocess.run(command, check=True, capture_output=True, text=True).stdout.splitlines()
    return [tuple(line.split("\t")) for line in lines]


@pytest.mark.long
@needs_tshark
@pytest.mark.parametrize("runner", ["sim", "run"])
def test_a_capture_holds_every_metered_frame_and_its_dissector_names_them(
    tmp_path: Path, runner: str
) -> None:
    toy = write_toy(tmp_path, hours=2, motes=60, k=40, neighbours=10, loss=0.1)
    pcap = tmp_path / "run/air.pcap"
    program(runner, toy, "--out", tmp_path / "run", "--pcap", pcap, check=True)
    packets = dissect(pcap, "wpan.src16", "frostline.kind", flags=("-X", f"lua_script:{pcap}.lua"))
    metered: Counter[int] = Counter()
    for row in rows(tmp_path, "radio.csv"):
        metered[int(row["mote"])] += int(row["tx_frames"])
    captured = Counter(int(source, 16) for source, _ in packets)
    # A process may send as the last hour closes, too late for the meter.
    assert captured == metered if runner == "sim" else captured >= metered
    kinds = {kind for _, kind in packets}
    assert kinds >= {"Hello", "Report", "Fragment", "Outcome"}
    assert not kinds & {"", "Link"}


@needs_tshark
def test_the_dissector_names_the_link_layers_own_frames(tmp_path: Path) -> None:
    pcap = tmp_path / "air.pcap"
    sent = []
    with capture(pcap) as sniff:

        def tap(at_s: float, sender: int, frame: bytes, _receivers: list[int]) -> None:
            sent.append(frame)
            sniff(at_s, sender, frame)

        play_mesh(tmp_path / "run", tap=tap, radio={"neighbours": 8, "loss": 0.1, "model": "cc2420"})
    packets = dissect(pcap, "frostline.kind", "_ws.expert", flags=("-X", f"lua_script:{pcap}.lua"))
    assert len(packets) == len(sent)
    assert {("Link", ""), ("Fragment", "")} <= set(packets)
    assert all(kind and not complaint for kind, complaint in packets)
    assert {kind for frame in sent for kind in kinds_in(frame)} >= {Wave, Report, Fragment, Outcome}


@needs_tshark
@pytest.mark.parametrize("layer", [DEFAULT_SLEEPING, "csma"])
def test_it_reads_the_three_frames_of_the_default_link_layer_and_of_no_other(
    tmp_path: Path, layer: str
) -> None:
    vote, decision = (Hop(kind, [3, 7], 0, b"body").pack(KEY) for kind in (Report, Outcome))
    pcap = tmp_path / "air.pcap"
    with capture(pcap, layer) as sniff:
        for frame in (
            pack_call(KEY, 3, 7, Call(3, False, 70_000, 9, 80, Train(20, 700, 3_000, 0), [vote, decision])),
            pack_call(KEY, 3, 7, Call(7, True, 5, 10, 0, None, [])),
            pack_ack(KEY, 3, Ack(4, False, None)),
            pack_ack(KEY, 3, Ack(7, False, 123_456)),
            pack_beacon(KEY, 3, Beacon(True, False, 99, 1, 33, True, (7, 90))),
        ):
            sniff(0, 3, frame)
    names = "link", "level", "stamp", "sequence", "train", "number", "carries"
    fields = [f"frostline.{name}" for name in names]
    packets = dissect(pcap, *fields, "_ws.expert", flags=("-X", f"lua_script:{pcap}.lua"))
    read = [
        "Call|3|70000|9|20||Report,Outcome|",
        "Call|7|5|10||||",
        "Ack|4||||||",
        "Ack|7|123456|||||",
        "Beacon||99|||33||",
    ]
    assert ["|".join(packet) for packet in packets] == (read if layer == DEFAULT_SLEEPING else ["|" * 7] * 5)


@needs_tshark
def test_no_payload_is_taken_for_another_protocol(tmp_path: Path) -> None:
    rng = random.Random(1)
    sent = [
        (place / 4, rng.randrange(MOTES_MAX), rng.randbytes(1 + place % FRAME_BYTES))
        for place in range(5_000)
    ]
    with capture(tmp_path / "air.pcap") as sniff:
        for transmission in sent:
            sniff(*transmission)
    fields = "frame.protocols", "wpan.fcs_ok", "_ws.expert", "data.data", "frame.time_epoch"
    assert dissect(tmp_path / "air.pcap", *fields) == [
        ("wpan:data", "1", "", f"3f{frame.hex()}", f"{at_s:.9f}") for at_s, _, frame in sent
    ]


def test_a_full_frame_is_the_standards_127_bytes_and_no_two_motes_share_an_address() -> None:
    assert len(mac_frame(0, bytes(FRAME_BYTES))) == 127
    assert len({mac_frame(mote, b"") for mote in (0, 1, 1 << 15, 1 << 16, MOTES_MAX - 1)}) == 5


def test_a_capture_overwrites_nothing_and_a_refused_run_leaves_none(tmp_path: Path) -> None:
    (tmp_path / "old.pcap").write_text("kept")
    for name in "old.pcap", "new.pcap":
        with pytest.raises(UserError), capture(tmp_path / name):
            raise UserError("the run's folder is taken")
    assert [path.read_text() for path in tmp_path.iterdir()] == ["kept"]
