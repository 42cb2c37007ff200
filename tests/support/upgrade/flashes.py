"""Boot a mote on a flash of an earlier release."""

from frostline.device.image_flash import ImageFlash
from frostline.device.upgrade import upgraded
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import SURVEY

CONFIG = SURVEY.config_of(0)


def host_on(image: bytes, config=CONFIG, clock_s: float = 0) -> MoteHost:
    return MoteHost(ImageFlash(upgraded(image, config)), clock_s, config)
