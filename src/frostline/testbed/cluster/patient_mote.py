"""The mote for multi-machine runs, which waits longer for answers, since their clock is fast and cannot
pause.

A mote's usual wait for an answer would be a real millisecond, in which no frame crosses a network and two
queues for a processor. It would repeat each message many times, and so lengthen those queues
(journal/pages-on-many-machines.md).
"""

from random import Random

from frostline.formats.survey import MoteConfig
from frostline.mote.mote import Mote
from frostline.mote.ports import Flash

_ANSWER_MS = 2_500  # at 36 seconds an hour, 1,000 was too little for 3,000 motes


def patient_mote(config: MoteConfig, flash: Flash, rng: Random, clock_s: float, protocol: str) -> Mote:
    return made_patient(Mote(config, flash, rng, clock_s, protocol))


def made_patient(mote: Mote) -> Mote:
    mote.radio.answer_ms = _ANSWER_MS
    return mote
