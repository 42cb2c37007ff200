# A76: a merge presumed motes silent that a damaged archive had heard

**Who found it.** An independent test of the operator's tools, on real daemons. It was in 0.4.0.

**How it showed.** One team retired two motes, and the other then visited them. One page of that team's archive went bad. After the merge an hour was `complete` without a reading that they had helped to seal.

**The cause.** The merge looked for signs that the other team had heard a mote, and took a lost row for none. It was the fourth such find, and each earlier mend had added one more sign.

**The fix.** A team with flights of its own must now be able to show whom they heard. That takes its record of rosters and its table of motes, both whole since those flights. If it cannot, no mote that the other has retired is presumed silent. The test blanks every page in turn.

**The test.** `tests/drone/test_merged_doubts.py`.

**What it cost.** After such damage a roster may open again though nobody heard its retired motes, and hours then turn `unconfirmed`. An earlier release noted no visit that broke off, and its archives are still taken at their word.
