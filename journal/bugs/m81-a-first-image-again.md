# M81: a first image that was put back was sure of the first window

**Who found it.** An independent try to break the first mend of [M67](m67-a-window-lost-in-a-rollback.md), on real daemons.

**How it showed.** Six motes got their first flash images again, after the window had grown. Under 2.4 times k, 1,512 sealed readings were lost by the printed deadline.

**The cause.** A first boot was taken to have lost nothing.

**The fix.** A real device doubts its window at its first boot too.

**What it costs.** An overload that fills the flash before the first flight makes readings wait for that flight.

**The test.** `tests/device/test_lost_longer_window.py`.
