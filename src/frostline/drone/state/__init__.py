"""The survey state: all that the drone remembers between flights, apart from readings and health reports.

The archive stores it as one record. It has these subjects, each with its own invariants and its own merge.

| module | subject |
| --- | --- |
| `members` | the standing roster, the older rosters that can still seal, and the retired motes |
| `keys` | the versions of the mesh key, and which mote was given which |
| `clocks` | when the drone set each mote's clock, and which clocks were found wrong |
| `devices` | the flash and the board that answered for each mote, and the readings that it refused |
| `staleness` | the signs that this archive lacks a flight which the motes know of |
| `deadline` | how much the flights have fetched, from which the next flight's deadline follows |
| `facts` | the survey's settings, for whoever reads an archive without the survey's file |
| `sizings` | the changes of the rate and the window, and which motes have them |

Any module may read a subject's fields, but only the subject's own methods change them. `survey_state` has the
changes that touch several subjects at once, such as a roll call or a recovery. `stored` gives the record its
stored form.

The state is plain data. Whoever keeps it must make a new roster or key durable before any mote hears of it.
Most of the rest may be saved late, since to forget that a roster closed only makes the drone more careful.
"""

from frostline.drone.state.survey_state import SurveyState

__all__ = ["SurveyState"]
