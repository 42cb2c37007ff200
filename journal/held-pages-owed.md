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
4. They stored nothing, so the seals paused for as long as the split lasted.

Each sign leaves a *debt* in the survey state: the motes that are still unmet, and the time from which the deadline counts. Later flights pay it, one route at a time.
The fourth sign is also what a quiet survey shows. So it only counts the window from the start of a pause of over two hours, and asks for no flight until half of the window has passed.
At first that debt ended at the next seal, on the wrong guess that the source's numbers would then show a hole. A source that has died or is still cut off seals nothing more, and in a test its 20 erased readings were lost.

## What it costs
- After a partition or a landslide, flights must meet all but a quorum of the roster, or call the roll, before the deadline moves.
- A survey whose seals pause for over two hours, as when its loggers read less often than that, must meet all but a quorum of the roster to move the deadline past the pause.
- A thin page of a small cut-off group looks like a held one to a flight that cannot decode it, and so may ask for more motes than it needs.

## What is left
No sign remains if the met side was idle during a split that fell between two seals or flights at most two hours apart, and the source erased its held readings and has sealed nothing since (`tests/known/test_short_splits.py`).
To the motes that were met, that is just like a mesh that was never split. These ways to close it were not built:

| option | why not |
| --- | --- |
| Count shorter pauses | Hourly loggers pause for an hour, so every flight would have to meet all but a quorum |
| Owe every unmet source that has fallen silent or restarted | A large survey always has some, and a source's first readings would still show nothing |
| Let the holders say in later rounds that they have an unfetched held page | It would close the case once a holder has rejoined, and is the one to try next. It changes the votes and the log of pages |

A flight that is killed forgets the signs that it saw, but moves no deadline either.
