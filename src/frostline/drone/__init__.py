"""What flies: pulling answers, the roll call, and decoding.

The archive's record of rosters can be old or lost, so the drone holds it against what the motes say.

- A mote tells when it was last visited. If that flight is not in the archive, it may have called the roll and
  told only a few. So a flight covers nothing until at most half a quorum can have held a later roster. It may
  have retired motes too, so a new key goes only to those that the operator names.
- A roster or a key that the archive never made proves it to be old. A recovery makes a roster and a key above
  any that motes have shown. It takes all earlier rosters to be open, until at most half a quorum of motes
  have been neither met nor retired.
"""
