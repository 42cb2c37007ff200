"""A mote's folder: all that its device keeps, but for a flash that is elsewhere."""

from pathlib import Path


class MoteFolder:
    """The paths of the files in a mote's folder."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.settings = path / "mote.toml"
        self.bound_settings = path / "bound.toml"  # a copy, so that new settings cannot change the radio
        self.stamp = path / "stamp"  # an empty file, whose inode and change time no copy has
        self.stamp_identity = path / "stamp.txt"  # that inode and change time
        self.first_image = path / "first-flash.img"  # the first start moves it onto the flash
        self.flash = path / "flash"  # unless the daemon is given another
        self.upgrade = path / "upgrade.img"  # only while a former release's flash is being rewritten
        self.unread = path / "unread.img"  # only while blocks of that flash have yet to be read
        self.fates = path / "fates.txt"
        self.rows = path / "rows.txt"  # only once a site file's rows have been submitted
        self.clock_setting = path / "clock.txt"  # only while the flash will not take it
        self.system_clock = path / "system-clock.txt"  # how it last stood to the system's uptime
        self.radio_lead = path / "radio-lead.txt"  # of a co-processor's clock on the system's
        self.refusals = path / "refusals.txt"  # only while the flash is behind with their count
        self.gateway_disk = path / "gateway.db"  # only on a gateway, unless the daemon is given another
        self.socket = path / "sensor.sock"  # unless the daemon is given another
