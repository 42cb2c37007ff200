"""A real mote's daemon as a gateway, with a real office over HTTPS."""

from contextlib import closing

import pytest

from frostline.assessment.office_view import OfficeFile
from frostline.drone.archive.office_file import office_file_of
from frostline.drone.archive.with_office import open_with_office
from frostline.formats.batch_check import unpack_batch
from frostline.formats.reading import reading_id
from frostline.formats.survey_file import read_survey
from frostline.formats.uplink import TakenBatch
from frostline.gateway.disk import Disk
from tests.support.bench import GatewayBench, wait_until
from tests.support.commands import PROGRAM, frostline
from tests.support.office_rig import OfficeRig, Program

pytestmark = pytest.mark.long


def taken(path, survey):
    with closing(Disk(path)) as disk:
        items = [one.item(0) for one in disk.next_to_send(0, 1 << 20)]
    batches = [one for one in items if isinstance(one, TakenBatch)]
    return {reading_id(raw) for one in batches for raw in unpack_batch(survey, one.name, one.content)}


def test_readings_wait_on_the_disk_through_a_kill_until_the_office_is_there(tmp_path):
    with GatewayBench(tmp_path, speed=240) as bench, Program(tmp_path, "office") as office:
        home, survey = bench.survey.parent, read_survey(bench.survey)
        frostline("office", "admit", home, 0, "--url", f"https://127.0.0.1:{office.port}")
        bench.start(*range(6))
        readings = {bench.sensor(mote).submit(b"frost") for mote in range(1, 6)}
        wait_until(lambda: not any(bench.sensor(one).status()["pending"] for one in range(6)), "all seal")
        assert "cannot reach the office" in " ".join(bench.sensor(0).status()["troubles"])
        wait_until(lambda: readings <= taken(bench.folder(0) / "gateway.db", survey), "it has them")
        bench.kill(*range(6))
        office.command = [PROGRAM, "office", "run", home, "--listen", f"127.0.0.1:{office.port}"]
        office.start()
        bench.start(0)
        wait_until(lambda: not bench.sensor(0).status()["gateway"]["waiting_bytes"], "the disk is empty")
        with open_with_office(home / "drone" / "archive.sqlite") as archive:
            assert {one.reading for one in archive.readings()} == readings


def test_a_gateway_with_another_surveys_credential_is_refused_and_keeps_its_readings(tmp_path):
    with GatewayBench(tmp_path, speed=240) as bench, OfficeRig(tmp_path / "other") as other:
        own = bench.survey.parent / "gateways" / "0.credential"
        frostline("office", "admit", other.folder, 0, "--url", other.url, "--out", own)
        other.start()
        bench.start(*range(6))
        reading = bench.sensor(1).submit(b"frost")
        wait_until(lambda: "another survey" in str(bench.sensor(0).status()["troubles"]), "it is refused")
        disk, survey = bench.folder(0) / "gateway.db", read_survey(bench.survey)
        wait_until(lambda: reading in taken(disk, survey), "it keeps the reading")
        assert not OfficeFile(office_file_of(other.archive), [0]).memory.gateways
