# Verdicts and standings that do not depend on the way of flying

## The problem
Independent tests found two answers that changed with the way in which the drone was flown, though nothing had befallen a reading or a mote.

- **A90.** A first sortie turned old `complete` hours `undecodable`. A leader with a slow clock had named a new page for those hours. Only a landing moved such a page to its true hours.
- **A92.** Sound motes turned `behind` after routine flights. Most indexes are read only from the last frontier on, and for the part before it each mote was given the horizon of that frontier's *quorum*.

Drawn histories of whole, routine, short and killed flights and sorties (`tests/drone/test_mixed_flights.py`) then showed both on 0.5.0: the first in 7 of 8 histories, and the second in 6 of 12.
They also showed the opposite of A92, which nobody had reported: a rolled-back mote was called `current`, in two ways. A sortie ignored what earlier flights had found. And if the only flight that had read the break never landed, no later flight read back so far.

## A page with a slow name
| option | what came of it |
| --- | --- |
| Apply the landing's rule in mid-flight too | It is needed, so that one function gives a batch's hours. But it is not enough. It takes two motes whose logs show the page after a recent visit, and the motes with slow clocks are just those that were down and missed the flight |
| Ignore a missing page that is named for confirmed hours | A page that is lost for good would then leave no gap anywhere (A8) |
| **Let the archive conclude** | If an earlier flight fetched all that had sealed until three hours after the page's name, the page sealed after that flight. So it stands for the hours from three before that flight until it was heard of. This needs no mote's word, and it holds for rows that an earlier release left |

That replaced the rule by which a verdict fell when "no other gap would tell of the batch", since a moved batch always marks hours that have no lasting verdict.
A second rule went the same way. A flight that covered an hour and yet lacked a sealed batch of it used to void every verdict of that hour. It now voids only its own and later ones.

**What it costs.** If a cover is false, because an assumption of safety has failed, a missing page marks the recent hours and not its own. The source's numbers still name each reading that is missing.

## A mote's standing
A mote is now judged by its own log. What was not read again is filled in from the record of that mote (`behind_s`), and never from a quorum's horizon.
The record is written only by a flight that lands. So the whole index is read of any mote whose last visit was by a flight with no cover. That costs such motes a longer index once, and no shares.

## A33
A visit that the mote's flash did not take is now remembered by the drone, just as one that told the mote no time already was.
The other half of A33 is [a limit of the design](../docs/known-issues.md): a mote that boots and misses its next page looks like one that was rolled back.
