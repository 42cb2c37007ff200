# S111: a low quorum escapes the limit for lossy links

## Who found it
An independent test of the round's speed-ups found it in the simulator. It has not been played on real daemons.

## How it showed
With radios that are always on, 100 motes with a quorum of 40 may have 605 readings an hour. With a quorum of 39, which asks more of the relays, they may have 840.
On a grid whose links deliver half, 70.5% and 62.7% of the readings then sealed within 90 minutes, on two seeds. At 605 with a quorum of 40, all did.

## The cause
`_is_carried_on_lossy_links` in `mote/settings.py` applies [the limit of S86](s86-rates-that-cannot-seal.md) only to small sites. Over 40 motes, a site is small only if its quorum is at least two fifths of them.

## The test
The bug is open, and `tests/known/test_rates_at_a_low_quorum.py` shows it.
