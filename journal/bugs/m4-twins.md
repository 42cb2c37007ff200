# M4: two devices under one id were both counted

**Who found it.** An earlier hunt, which left it open. An independent test of clients' requests showed it on daemons.

**How it showed.** A mote's folder was copied to a second board. A reading sealed on three ids where four were needed, and a current quorum called its hour `complete` without it.

**The cause.** A vote was a bare count, and nothing in a round knew which motes it had.

**The fix.** Each report names the motes of its subtree. Where two sets overlap, both devices are taken off every count of that round. The assignment names the id, so each twin logs it, is `behind` until its flash is erased,
and ends its flash's life, by which the next flight names it. The drone also learns of each mote when it was last visited. One that has missed the drone's last visit to its id is another device, or was rolled back:
it is named and `behind`, even if the two share a life. [journal/tree-round.md](../tree-round.md#no-id-counts-twice) has the details.

Twins that ask one parent never both get into a report, so that parent names an id that asks under two nonces. An independent test of this fix found that case, and that a twin must not count again after a visit. [Only sure evidence](m4-sound-mote-taken-for-a-twin.md) has that effect.

The ids go with the reports and not the votes, since the root can then send more rank to make up for twins, and since no codeword is in RAM yet. A sum of hashes would be shorter, but cannot be checked without knowing who is absent.

**The tests.** `tests/mote/test_twins.py`.

**What it cost.** Format 3. A relay's report has up to 24 bytes more, or else 1 to 5 fragments more at 3,000 motes, and up to 44 at 30,000. A mote that reboots and rejoins a round costs it two votes.
A branch whose ids cannot be got through is not counted. No table grew but by nine bits a child, since the sets share the room of the open codewords.

**What stays open.**

- Take a device that is cut off, and a drone that has only ever met that device under its id. In one history it is alone, and a seal allowed for its absence. In the other a twin is in the mesh, and the seal counted that.
  The device and the drone hear the same in both, and promise 2 says that it counts in the first. So in the second a quorum that has it is one short.
  Only a roster that names each member's flash, and votes that prove it, could close this. Nothing would then seal before the first flight. A test that is expected to fail shows it.
- Two other rules were weighed. If a device counted only once it had voted since its boot, every mote that reboots while cut off would be `behind` for good, against the promise of a window; and twins that take turns in the mesh would still pass.
  If a seal counted only devices that the drone had met, nothing would seal before a flight over most of the basin; and a copy made after that visit would still pass, since it has all that the original has. No secret on flash tells a copy from its original.
- **No rule closes it.** Copy the folders of a quorum just after a flight, and run the copies out of the mesh's reach. The originals go on sealing, and the drone meets only the copies.
  It and they hear just what they would if those motes had been carried off and restarted, with no copy made, and the promises then want them `current` a window after their next visit. The mesh hears just what it would with no copy, and must seal.
  Neither side can act on what only the other hears, and all that an original could prove, its copy can.
- A seal could take one more vote than it needs, and so outlast one unknown twin, but not two. With a quorum of three, promise 7 wants a seal while two are silent, which leaves no vote to spare.
  Or each holder could keep the ids that a seal counted, and the drone could name a mote that was counted and lacks the round. But that restores no codeword, and it needs a holder in the flight, whose codeword already keeps the hour from `complete`.
- A board's own serial number would tell a later copy from its original, but not two boards that were started from one first image: each would be the original. It would also disown a sound flash that was moved to a spare board.
- So it is with twins that part before either is sure. None is told in its first hour, in a round whose tree took half an hour, or below a graft.
- In one visit the drone takes the first reply to its opening, and draws nothing from a second with another challenge.
- Ids from 40,952 on are not named, for want of RAM. That is beyond the 30,000 motes to which sealing is promised, unless over 10,000 are added to so large a survey.
- Where several pairs of twins meet at one mote, none is counted, but none is told in that round.
