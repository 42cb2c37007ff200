"""Boot Debian's kernel under qemu, play trial.py in it, and exit 1 unless every check passed.

It needs no privilege and no KVM. The logs, the ledger and the drone's folder are left in OUT.
"""

import argparse
import json
import shutil
import sys
from pathlib import Path

from checks.devices import machine


def main():
    parser = argparse.ArgumentParser(prog="python -m checks.devices", description=__doc__)
    parser.add_argument("--out", type=Path, default=Path("runs/devices"))
    parser.add_argument("--kernel", type=Path, help="A linux-image .deb; by default apt-get downloads one.")
    parser.add_argument("--speed", type=float, default=30, help="Survey seconds to a real one.")
    parser.add_argument("--cores", type=int, default=2)
    options = parser.parse_args()
    machine.require_tools()
    out = options.out.resolve()
    shared = out / "trial"
    shutil.rmtree(shared, ignore_errors=True)
    shared.mkdir(parents=True)
    kernel = machine.unpacked_kernel(out / "kernel", options.kernel)
    machine.run(kernel, shared, options.cores, ["-m", "checks.devices.trial", shared, options.speed])
    result = shared / "result.json"
    if not result.exists():
        sys.exit("The trial did not finish.")
    if failed := json.loads(result.read_text())["failed"]:
        sys.exit(f"Failed: {'; '.join(failed)}.")
    print("Every check passed, on emulated devices.")


main()
