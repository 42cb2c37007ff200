# S81: an urgent sensor behind a poor link stopped a whole site's seals

## How it showed
An independent test of the round put nine motes in reach of each other, and a tenth behind one poor link. The tenth marked a reading as urgent every ten minutes. Many of the nine's readings then did not seal for hours, and without the marks all sealed in time.

## The cause
A source of urgent readings leads its own rounds, and each of its floods puts the scheduled round off. So it led nearly every round, and every reading had to cross the poor link and back. Its one neighbour ran out of frames, and pages are cut to what the relays can afford.

The short period that follows urgent readings did the same harm more slowly. Each round cost that neighbour hundreds of frames on the poor link, whoever led it.

## The fix
Extra rounds go on only while they do no harm (`mote/pages/asked.py`). [The journal](../extra-rounds.md) has the rules, and what was tried.

## The cost
After a source's round has gone badly, another urgent reading may wait up to one period for the next 50 minutes. After extra rounds have left a relay short of frames, a stream of urgent readings goes at the scheduled pace for six hours. Neither has a promised deadline.

## The test
`test_urgent_sensors_behind_a_poor_link_make_no_other_reading_late`, in `tests/mote/pages/test_bystanders.py`.
