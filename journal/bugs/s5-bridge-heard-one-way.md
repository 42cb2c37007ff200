# S1 and S5: a link that only one end had heard was never used

**Who found it.** An independent test of the mend for lossy links, and torture seed 903089 of `--aimed --settings --ground shadowed --radio cc2420`.

**How it showed.** In that seed, with no fault, 24 of 100 motes held rounds of their own for four hours, and sealed nothing. One link joined them to the rest, which delivered 0.66 and 0.51.
In the other test a mote had two neighbours on links that lose 40%, and was cut off for hours when one died.

**The cause** was the same in both. One end had missed all ten calling beacons of the other at the start, and so did not know of it. The other heard it well, but was left out of its list,
and so put the way out at 0.25 and never called. Such a link was measured again only after a round had turned batches away.

**The fix.** It is also measured after a round that was aborted, or that lacked a member (`RootElection._seek_other_ways`). The one call tells the far end of the link.

**The tests.** `tests/mote/test_lagging.py::test_a_bridge_that_was_misjudged_is_measured_again[absent]`, and `tests/mote/test_poor_links.py::test_a_mote_on_lossy_links_finds_its_other_neighbour_when_one_dies`.

**What it cost.** A call for each such link after each such round, which was not measured by itself.

**What was tried.** A mote that is alone could sweep again, ever more seldom. One that stayed cut off for a day then spent 303 mJ an hour, where its test allows 76, so that was undone.

**What stays open.** The link must be heard at 0.55 or better, and its ends must share at most one neighbour.

**Since 0.3.0.** The first test is `test_a_bridge_that_was_misjudged_is_measured_again_when_a_turn_lacks_motes`, in `tests/mote/test_necks.py`.
