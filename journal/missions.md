# Missions that both autopilots take, and reading a team's own

**The problem.** A mission ended with a landing at its first waypoint. For the route that `fly` writes, that is a mote. And by their sources:

| program | does |
| --- | --- |
| PX4, `parse_mavlink_mission_item` | takes a place only in frames 0, 3, 5 and 6, and a change of speed or a return to launch only in frame 2 |
| QGroundControl, `_loadTextMissionFile` | reads a take-off twice, so the next line takes its place |
| QGroundControl, `SimpleMissionItem::load` | shows every frame of a text file that is not relative as above the sea |

None of them was run.

**Now** each mission returns to launch, has its speed in frame 2, and is written as a `.plan` too. With an elevation model all altitudes are in frame 3, which both autopilots take.

## Without an elevation model
| option | |
| --- | --- |
| frame 3, at 30 m above the take-off | both take it, and both then fly into the first slope that rises 30 m |
| frame 10, above the terrain | ArduPilot follows the ground, and PX4 rejects the upload. **Kept for the text,** which is Mission Planner's |
| frame 0, which QGroundControl works out from its own terrain data | both take it. **Chosen for the `.plan`.** The altitude is null until the ground station has filled it in |
| write no mission | breaks the commands that users wrote |

## Reading
The reader kept the lines with command 16 and dropped the rest. So it lost splines, loiters and jumps without a word, and flew 15,643 km to a waypoint at 0, 0, which means "here".
It now has three lists: what it follows, what moves nothing, and all else, which is refused by name. It also starts from the mission's home, as the drone does.

A spline could have been flown as straight legs through its points. But its curve depends on the autopilot's speed and limits, and the question asked of the testbed is which motes come into reach. So it is refused.
