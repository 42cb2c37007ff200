# Held pages are owed

## The problem
A source may erase a reading once more than a quorum of motes *hold* its page, and those keep the page for a window. The deadline was worked out from sealed pages alone, so it could move past a held page that no flight had decoded ([A102](bugs/a102-held-pages-pass-the-deadline.md)).
A quorum must have every sealed page. It need not even know of a held one, since the far side of a partition may have stored it.

## The options
| option | why not |
| --- | --- |
| Owe only the undecoded pages that the flight has seen | A flight may meet none of their holders. The property test draws such routes |
| Move the deadline only when no more than a quorum are unmet | Always safe, but every flight over 3,000 motes would have to meet 2,080 and not 920 |
| Keep held pages on the motes until a drone has fetched them | It would take the window's room from sealed pages, with no bound |
| Look for signs that a part of the mesh was apart, and owe the unmet motes only then | Built, in `drone/held_pages.py` |

Only the last was built. The others were ruled out by the reasoning above.

## The signs
A sealed page shows that fewer than a quorum were absent from its round, so no other part could hold a page then. If a part was apart, one of these is true of the motes that the flight met:

1. One of them has the page, or is its source and lists it as erased.
2. They stored pages of their own that could not seal.
3. They stored nothing, the partition has healed, and the source has sealed later readings. Its numbers then have a hole.
4. They stored nothing, and nothing has sealed since.

Each sign leaves a *debt* in the survey state: the motes that are still unmet, and the time from which the deadline counts. Later flights pay it, one route at a time.
The fourth sign is also what a quiet survey shows. So it only counts the window from the last seal, ends at the next seal, and asks for no flight until half of the window has passed.

## What it costs
- After a partition or a landslide, flights must meet all but a quorum of the roster, or call the roll, before the deadline moves.
- A survey whose loggers read less often than every two hours gets its deadline from the last seal, if a flight leaves more than a quorum unmet.
- A thin page of a small cut-off group looks like a held one to a flight that cannot decode it, and so may ask for more motes than it needs.

## What is left
A source that erases its held readings, heals and then dies or restarts before it seals another reading leaves no hole. If the met side was also idle during the partition and has sealed since, no sign remains.
A flight that is killed forgets the signs that it saw, but moves no deadline either.
