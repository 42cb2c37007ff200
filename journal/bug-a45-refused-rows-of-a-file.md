# A45: a file's refused rows were not counted

**Found by** an independent test of the clients.

**How it showed.** `submit --csv --timeout` gave up at a full mote. The archive had no refusal, and called the hour's mean complete.

**Cause.** Each row was sent with `will_retry`, and the command never took that back.

**Fix.** However it ends while the mote refuses, by its timeout, an error, Ctrl-C, SIGTERM or SIGHUP, it offers what is due without `will_retry` until one is refused.

**Wrong guesses, and what is left.** The count is one, and not the rows that were left. A command that gets SIGKILL can say nothing, so only the daemon could count that refusal. `tests/known/test_files.py` shows it.

**Cost.** One more request.

**Tests.** `test_a_command_that_gives_up_has_its_refusal_counted_once` in `tests/inputs/test_follow_histories.py`.
