# A42: what was fetched did not add up

**Found by** an independent test of the drone. One of the operator's tools added a backup whose shares were dropped (A52).

**How it showed.** Two teams had enough shares of 12 sealed readings between them, and the merge decoded none. Copies of shares that two sorties had fetched gave nothing, where one sortie gave all 12.

**Cause.** A decoder was opened only for a page that a mote listed. A merge kept only the shares that its newest archives named. Copies were in RAM alone.

**Mend.** A merge pools all shares, and runs the flight's own `Haul` over them in a scratch archive, so that the result is still written in one order.
Copies go into `codewords` in the commit of their visit, under a name of their own. They are tried as soon as they may be enough, and at each landing and merge.

**Wrong guess.** At first a page's copies were dropped once they had decoded. But one captured mote can pose as many by its copies, and could then have shut the true ones out. They stay until the page is rebuilt from motes' own shares.

**Tests.** The last three of `tests/drone/test_two_teams.py`.

**Cost.** Copies of a page that is never rebuilt stay in the archive, and each landing tries them again.
