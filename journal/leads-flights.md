# Leads on flights and verdicts

All were tried in process, with real commands and made-up time.

| lead | what came of it |
| --- | --- |
| A kill in the landing loses `behind_s` and `unwatched_s` | A landing is one commit since A44. After a first flight that was killed past its last report, the next exits 0 |
| `bring_back_to` leaves fields out | `called_s` and `steps` are now taken back, and `upheld_s` and `harmless_s` count only if their clock was not fast. `in_the_air_s` and `missed_visits_s` are names, and must stay as the clocks showed them. A wrong entry in `jumps` only widens a silence |
| A confirmed clock from before good flights undates them for good | It did if it met one mote: [A40](bugs/a40-drawn-clocks.md) |
| A killed later sortie's motes count for no verdict | So it is, since their indexes were not saved. They stay on the roster, and `fly` says to fly again |
| A first sortie that is resumed late begins a new flight in silence | It warns |
| A resumed sortie forgets a page that is partly rebuilt | Four sorties of one mote each brought every sealed reading home, with three sources dead |
| A page named for the future marks hours yet to come | [A67](bugs/a67-page-named-for-the-future.md) |
| A clock that jumps ahead, and back after a restart, erases a silence | [K3](bugs/k3-unchecked-times.md) |
| After a missed flight, verdicts fall at each killed flight or merge | Not since [A61](bugs/a61-short-flight-after-a-restore.md), with a kill, a backup or another team's copy |
| After replacements `fly` stays at exit 1 | It does while the gap is in its window, which the black-box suite requires. The manual now says so |
| A dead mote is said to have restarted | It was, for a silence between its last visit and its first reading. That now goes with "no report" (`test_forgotten_visits.py`) |
| A merge of a team's killed flight with a fast clock costs verdicts | Not with or without `--trust-clock` |
| A source is silent around a slow visit | Not around visits of ten minutes (`test_long_visits.py`), but [after a stall](bugs/a66-stall-makes-a-silence.md) |

## Where the manual promised less than the contract
- **A clock from before the survey's start** was refused. It now collects all, and dates nothing. Only `--trust-clock` is refused with it.
- **A recovery takes verdicts back,** and so does a record of rosters that proves wrong. That stays. Such verdicts rest on the assumption of one archive, and may be false without it. An archive cannot tell whether it is a plain backup or has flown on beside the lost one, so only covers that hold under any roster last.

## K9: a false alarm of `frostline check`
In `torture --aimed --seeds 6046`, two flights met the two sides of a partition. The second's motes held nothing from before its window, so six older hours rightly kept the first flight's date. The check wanted the second's.
It now wants that only if a quorum was `current` at both. Otherwise those hours must still be `complete`, as of no earlier flight than before.

## A33: why it stays
A mote that boots and then misses its next page says just what one says that voted for that page and was then rolled back. A clearance from before that page sealed cannot tell them apart, so `behind` is the answer that is never false.
The other case, where the motes that cleared it have died, [is mended](bugs/a33-cleared-boots.md).

## Behind for too long, with a flash that takes no writes
`torture --aimed --wear` failed seeds 25, 41, 60 and 81 with "behind after the lost hours left the window". They were traced in their answers. No answer is wrong. Seed 81 was [a fault of the checker](bugs/check-took-a-roster-for-stored.md). The others are listed under A33, with a test of seed 60's case.

| seed | what happened | what `check` takes instead |
| --- | --- | --- |
| 81 | Five of an old roster's nine could not write the new one at hour 14.9. So it stayed open until hour 23.9, and the motes that it lacks count only from then | A roster that was handed over was stored (`audit/rosters.py`) |
| 25 | A spell of failed writes left a break in one mote's log. The next visit dated that at hour 35.8, and it was `behind` for a window from there | Such a spell is no loss, so the window runs from its end (`audit/promises/catching_up.py`) |
| 60 | A mote restarted at hour 142.5, and could write no visit until that of hour 202.9, which dated the break | The first visit after the restart dates it, written or not |
| 41 | A mote restarted at hour 46.7, and could write no visit until that of hour 59.7. With a window of 12 hours it was still `behind` at hour 71.8 | The same |

Seed 41 was played at 7847d5c4. Since 008c6fb6 it draws the longer season, and passes for that reason alone.
