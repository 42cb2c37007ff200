# S24: settings did not do what the commands said

**Who found it.** Independent tests of plain use and of the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| A cut-off mote that was sized for a year refused from day 225 | If no chip was ample, the largest was named without a word | One function lists what a flash is too small for. It picks the chip, and `survey new`, `survey change` and `plan` print what it leaves, with the flash or the window that would do |
| `survey change` counted 12 motes of 17, and `provision --again` wrote for those 12 | Both went by the number first deployed | The first asks for `--boreholes`, since an added mote may replace a dead one. The second includes the added motes |
| `survey change` used up the spare hours unsaid | It lacked the warning of `survey new` | It has it |
| A plan of two motes passed its 40% loss | That rounds down to nobody | The budget is not judged, so the plan does not pass |

A flash must now also have room for what all loggers give at one moment.

**The tests.** `tests/plan/test_what_is_said.py`.

**What was not done.** Such a site is warned of and not refused, since it works for as long as no mote is cut off for months. The store still reckons each pending reading at the longest size, so that mote refuses with most of its flash blank.
The limit on k still rests on one seed (K26), and `plan` still simulates an even load.

**What it costs.** After motes have been added, `survey change --every` needs `--boreholes`.

**With a neighbour.** An independent test of this mend, on real daemons, cut a mote off together with one idle neighbour. On the flash that `survey new` had picked without a warning, it refused from hour 45 or 46 of 48. Alone it refused nothing.
`_shortfalls` allowed for the mote's own readings only, while a pair also stores thick shares of them. On a desk those took 22 of its segments, and it took 1,794 of 1,920.
A flash is now sized for both, with the thickest shares that any small group makes (`tests/plan/test_cut_off.py`). So some surveys with a busy mote are given the next larger chip. One that is already in the field keeps its flash, and `plan` says when such a mote would refuse.

**With only `-k`.** `survey change` spread the rate over all motes unsaid. With one borehole among 30 motes, a cut-off mote would have refused after 32 hours of 893. A survey does not record how many log, so the command now gives both cases.
