# M23: a doubt of the clock was lost if the host's was put right before a restart

**Who found it.** An independent test of [the fix before it](doubt-of-a-coprocessors-clock-was-lost.md), with real daemons.

**How it showed.** A co-processor was reset while its host's clock was an hour ahead and its flash took no writes. The host's clock was put right, and the daemon restarted. A reading was 3,594 s out, and `stamped`.

**The cause.** The doubt was in RAM alone. The next boot would have raised it again only if the two clocks had still agreed.

**The fix.** [`clock.txt` keeps a doubt](clock-file-ended-a-later-doubt.md) that the flash will not take. In case the folder takes no writes either, a boot also doubts the clock if the lead in `radio-lead.txt` is large, and has changed.
The same steps now give a reading that is 5 s out, and `corrected`.

**The test.** `test_a_doubt_outlasts_a_restart_by_which_the_systems_clock_is_right_again` in `tests/device/test_dating.py`. `test_a_restart_on_the_coprocessors_own_clock_raises_no_doubt` has the cases that must raise none.

**What it cost.** Right times are in doubt until a visit if the clocks were over ten seconds apart, and the host's is stepped while the daemon is down. Likewise if `radio-lead.txt` is lost, though the co-processor kept its clock.
So a host that loses time at each reboot, and whose clock nothing sets, raises a doubt at every reboot after its first. An independent test lost 40 s each time, and a right time from between two such reboots stayed `in doubt` after two flights.
That is kept, since a wrong time that is not marked is worse. Set the host's clock before the daemon starts.

A small lead that has changed raises no doubt, or a host whose clock is set from elsewhere would raise one at each start. So if nothing at all can be written, a restart loses the doubt of [a late Hello](late-hello.md).
That clock has then jumped back by the pause, which promise 4 allows for.
