"""The rig for real daemons (daemon_rig.py), with the vault's own client for their sensors."""

from contextlib import suppress

from checks.daemon_rig import DaemonRig
from frostline.device.sensor import NoDaemon, NoReply, Sensor


def answers(sensor: Sensor) -> bool:
    with suppress(NoDaemon, NoReply):
        return bool(sensor.status())
    return False


class Daemons(DaemonRig):
    def sensor(self, mote: int) -> Sensor:
        return Sensor(self.folders / str(mote))

    def answers(self, mote: int) -> bool:
        return answers(self.sensor(mote))
