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
| Look for signs that a part of the mesh was apart, and owe the unmet motes only then | Built, in `drone/held_pages.py`. Alone, it missed short splits, and took every pause in the seals for a split |
| Count shorter pauses | Hourly loggers pause for an hour, so every flight would have to meet all but a quorum |
| Let a source erase held readings only after a long split | It rests on clocks, and leaves the false signs of slow loggers |
| **Let the holders tell the others, and make every seal carry that news** | Built, in `mote/pages/hearsay.py` and `mote/store/held_news.py` |

The options that were not built were ruled out by the reasoning above.

## The signs
A sealed page shows that fewer than a quorum were absent from its round, so no other part of the roster could hold a page then. With two or more unmet motes from [off the roster](bugs/a130-holders-off-the-roster.md) it shows nothing, and the deadline stays as for the fifth sign. If a part was apart, one of these is true of the motes that the flight met:

1. One of them has the page, or is its source and lists it as erased.
2. They stored pages of their own that could not seal.
3. They stored nothing, the partition has healed, and the source has sealed later readings. Its numbers then have a hole.
4. They stored nothing, and a later seal has brought them the holders' news.
5. They stored nothing, and nothing has sealed since.

Each sign leaves a *debt* in the survey state: the motes that are still unmet, and the time from which the deadline counts. Later flights pay it, one route at a time.
The fifth sign is also what a quiet survey shows. So it only counts the window from a last seal that is over two hours old, and asks for no flight until half of the window has passed. The next seal either ends that debt or brings the fourth sign.

## Why a seal settles it
Before it stores a page that may be held, a mote saves that it has news to tell. It puts that in its report in every round, and the leader's terms take it to all. Then three rules hold.

- A mote with news stores no page that could seal unless the page's terms have the news.
- A mote saves the time at which it heard the news before it stores such a page, and tells the drone how long ago that was.
- A mote's news ends when a page that carried it has sealed, or when the drone has fetched the mote's shares.

More than a quorum have a held page, and fewer than a quorum lack a sealed one. So some of the holders vote for the next page that seals. If they still have their news, all who store that page hear it, and any quorum has some of those. If not, the drone has had their shares, and has decoded the page or knows that it lacks it.

The news is one bit in the number that already told of visits, of which relays keep the highest. A field of its own was turned down, because a relay or a leader of 0.6.0 would drop it, and the holders behind it would then never vote again.
The first guess was that a seal after a pause showed all to be well, since the source's numbers would have a hole. A source that has died or is still cut off seals nothing more, and in a test its 20 erased readings were lost.

## What it costs
- After a partition or a landslide, flights must meet all but a quorum of the roster, or call the roll, before the deadline moves. So must the next flight after a holder that was away has come back, unless the drone had met it.
- A survey that seals nothing for half of a window must meet as many.
- A thin page of a small cut-off group looks like a held one to a flight that cannot decode it, and so may ask for more motes than it needs.
- While there is news, each report and offer is up to five bytes longer. A holder that joins a round after its page was closed without the news misses that page.
- A mote has one more register, of up to five bytes. It writes that twice for each spell without seals, and once for each page that could seal and has the news.

## What is left
Motes of release 0.6.0 neither tell the news nor keep it. So any pause of over two hours is a sign unless every mote is known to have been upgraded before it, and always in a flight over a finished run. A shorter split [can go unseen](bugs/a132-holders-of-an-earlier-release.md), as in that release.

Living motes that a roll call missed are [taken for dead](bugs/a130-holders-off-the-roster.md) until a flight meets them.

A flight that is killed forgets the signs that it saw, but moves no deadline either. The next one [owes the pages that it left undecoded](bugs/a131-a-killed-flight-ends-the-news.md).
