# Scouts, and what else made bad weather late

## The problem
In flicker each link is dead 30% of the time, for a minute at a time. On harsh ground, 1,000 motes at k = 800 then sealed 94% and 46% of their readings in time, on two seeds.
A trace of every frame showed that messages which were handed to a helper on a guess often wandered through seven helpers, and ended at a mote that had no link to their target.

## What was built
A message now stays with its holder until a *scout* of one frame has shown a way that works (`mote/pages/scouts.py`).
