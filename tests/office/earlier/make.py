"""Makes 0.6.0.tar.xz. Run it from the root of a checkout of that release: `python - OUT < make.py`.

It has a survey whose office was stopped, so that its readings are only in SQLite's log, with a gateway's
credential, that gateway's disk, and the messages that the office published. Its keys are made up.
"""

import json
import shutil
import signal
import sys
import tarfile
from pathlib import Path
from tempfile import TemporaryDirectory

from frostline.formats.reading import URGENT, reading_id
from frostline.gateway import disk as disk_module
from frostline.sites.site_file import read_site
from tests.support.bench import wait_until
from tests.support.office_rig import Broker, OfficeRig
from tests.support.uploads import batch, news, signed

DEPTHS_M = [depth / 2 for depth in range(40)]
SITE = f'[[borehole]]\nname = "Deep"\nevery = "1h"\ndeployment = [{{ mote = 1, depths_m = {DEPTHS_M} }}]\n'


def main(out):
    with TemporaryDirectory() as folder:
        home = Path(folder) / "ridge"
        with OfficeRig(home) as office, Broker(Path(folder) / "broker") as broker:
            (home / "site.toml").write_text(SITE)
            gateway = office.start("--mqtt", broker.start().listen().url).gateway(3)
            values = {depth_m: -round(depth_m**1.3 / 7, 4) for depth_m in DEPTHS_M}
            parts = read_site(home / "site.toml")["Deep"].pack(values, office.time_of(600))
            readings = [signed(office.survey, 1, 600, one) for one in parts]
            readings += [office.profile(mote, 600, 1, 2, None) for mote in range(2, 24)]
            readings.append(signed(office.survey, 5, 700, b"!", URGENT))
            gateway.send(news(office.now_s(), range(24)), readings=readings)
            wait_until(lambda: len(broker.heard) == 25, "all is published")
            office.kill(signal.SIGTERM)
            waiting = [office.profile(mote, 4_200, 4, 5, 6) for mote in range(2, 24)]
            disk_module._RESERVED_BYTES = 4_096  # which are random, and would not compress
            disk = disk_module.Disk(home / "gateway.db")
            disk.keep([batch(office.survey, [one]) for one in waiting], 4_300)
            disk.close()
            told = {
                "acknowledged": list(map(reading_id, readings)),
                "waiting": list(map(reading_id, waiting)),
                "published": broker.messages("values"),
            }
        (home / "told.json").write_text(json.dumps(told))
        for name in "office.log", "gateway.db-journal":
            (home / name).unlink()
        shutil.rmtree(Path(folder) / "broker")
        with tarfile.open(out, "w:xz") as packed:
            for one in sorted(home.iterdir()):
                packed.add(one, one.name, filter=lambda info: info.replace(uname="", gname="", deep=False))


if __name__ == "__main__":
    main(sys.argv[1])
