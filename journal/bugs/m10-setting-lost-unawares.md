# M10: a setting that was lost unawares left times wrong, with no word

**Who found it.** [The mend of lost settings](m10-lost-setting.md) left the first case open. A reading of the code found the second.

**How it showed.**

- A mote could write its setting nowhere, and restarted twice. Its readings between the restarts were exported five hours late, as `stamped`.
- The drone had corrected the times of a mote that was rolled back. Then another mote's clock jumped, and a flight met that one alone. The correction was withdrawn, and the times were an hour out again, as `stamped`.

**The cause.** Only a mote could put a time in doubt, and these did not know that they had to.

**The fix.** The drone keeps doubts of its own (`Doubt` in `drone/corrections.py`, and [docs/design.md](../../docs/design.md#why-wrong-clocks-do-no-harm)). A mote tells it at once when its flash has not taken a setting, so the doubt stands even if that mote is never met again.

The lone mote still withdraws corrections. One that leads by an hour looks the same whether it jumped or the last flight's clock was fast, and in the second case those corrections are wrong. The times are now `in doubt`, and a visit corrects them again unless their mote has restarted.

**The tests.** In `tests/device/test_lost_setting.py`: `test_no_time_is_wrong_after_such_a_setting_and_a_second_restart`, `test_nor_if_the_mote_is_never_met_again` and `test_a_correction_that_another_motes_jump_withdraws_leaves_no_time_wrong`.

**What it cost.** A flag in a byte that a `FreshnessReport` already had, and two optional fields in the archive's record. A doubt is a span of stamps, so it may mark right ones too: for as many hours as the board's clock was out, and at most the time between the two visits.
