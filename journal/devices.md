# A mote on a real device

The vault could be played but not deployed. Nothing made a survey's keys outside a run, and a mote could be started only by the testbed. [docs/deploy.md](../docs/deploy.md) is the result.
All figures for kernel devices are from an emulated machine. The options here were weighed by argument unless a number is given.

## One host for the device and the testbed
A second loop beside the testbed's would have been tried by none of the fault seasons. So `device/host.py` has the loop, and the testbed's mote process became its adapters.
What they share is the order of things: input before timers, outputs after every call, fresh randomness at each boot, and the hourly collection. The testbed's socket, its lateness meters and its flash that tears stay its own, since a device has none of them.
That is why `mote_process.py` did not get shorter: it lost the loop, and its clock became a class. Motes in lock step have no loop to share, as they do nothing until they are called.

`frostline run scenarios/small.toml --hours 3`, 300 motes on two cores of a busy machine, alternately:

| | CPU-seconds | mean | real seconds | mean |
| --- | --- | --: | --- | --: |
| before | 57.8, 54.8, 55.3, 52.4 | 55.1 | 92, 71, 75, 68 | 77 |
| after | 51.7, 58.0, 59.4, 54.6 | 55.9 | 75, 76, 69, 65 | 71 |

The difference is within the spread of either. The loop keeps `select`, because `poll` waits in whole milliseconds, and one of those is half a survey second at the testbed's pace.
One rule is new. A timer is looked at after 1,000 inputs at the latest, since anyone can flood a real radio or socket.

## Telling the drone's frames from the mesh's
Both fill all 116 bytes, so there is no room for a byte that says which is which.

| option | against it |
| --- | --- |
| a type byte | every coded frame would lose a byte, and so would every measured figure |
| a second PAN for the drone | one more thing to set on every device |
| extended addresses | they take 6 bytes each from the payload |
| **a short address for the drone** | ids end at 65,532, and the drone hears the mesh's frames too. It drops them by their MAC |

## The deployment image
Restoring it is the one thing that an installer can do to break a promise ([deploy.md](../docs/deploy.md#provision-the-motes)), and it is also what any engineer does to a board that misbehaves.
A warning would not be enough, so there are three guards. `provision` records whose image it has made, and never makes a second. The daemon moves the image onto the flash and deletes it before the mote boots. It never writes one over a used flash.
The order is write, sync, delete, boot. A power cut between any two leaves a flash that has never been booted, onto which the image may safely be written again.

A flag such as `--first-boot` lost, because it would stay in the unit file. Having no image at all lost, because every mote would then be `behind` for the survey's first 48 hours.

## The wrong key
A mote that ran another mote's flash would take that one's pending readings and votes for its own. With one wrong digit in its own key, it would seal readings that the drone takes for forgeries. Nothing in the mote could notice either.

| where to say whose flash it is | against it |
| --- | --- |
| in a file beside the settings | it does not travel with the chip |
| in a block after the log | the budget is 262,144 bytes |
| nowhere: check the MACs of the mote's own readings | a relay may have none |
| in the deployment record | a wiped flash could not be claimed without looking new |
| **in a record of its own, which compaction keeps** | a few lines in the store. Simulated motes never write it, so their runs are unchanged |

The settings have a checksum. Neighbours with another mesh key are noticed by their Hellos alone, since an honest frame of another round also fails its MAC.

## Smaller choices
- **The bench's speed is in the survey's file,** and is not an option of each command. The motes and the drone must agree on it, and a mote with another speed would misdate its readings without a word.
- **A radio that is down does not stop the daemon,** even at its start. A mote without a radio is only cut off, and a sensor without a daemon has nowhere to put its readings.
- **The daemon keeps a file of fates.** The mote forgets a reading an hour after the window, so an expiry could be learnt for only about an hour. Holding them longer on flash would have cost the window room.
- **A file as flash writes its unsynced blocks again at every sync.** After a failed `fsync`, Linux marks the pages clean, and the next call succeeds without them.
- **The emulated loss is the kernel's.** `mac802154_hwsim` loses nothing. `netem` at the sender would lose a frame for all neighbours at once, and an option of the daemon's would be test code in the product. An ingress filter loses it for each receiver by itself, and counts what it dropped.

## Wrong guesses
- I took it that a UDP socket cannot be bound to the broadcast address of an interface that is down. The loopback interface keeps its addresses, and `sendto` reports success while it drops everything. The test of a downed interface failed on that, and the adapter now reads that interface's flags too.
- The first `make devices` sealed 101 readings, and then the drone died of an illegal instruction before it had sent a frame. qemu's default processor is older than the drone's libraries allow. It now emulates a Nehalem.

## The emulated runs
`checks/devices` has the trial, and the table below has every run that flew. Starting 64 interpreters takes three minutes of each, in which the first motes already hold rounds that are too small to seal.
The round in which six daemons were killed was aborted in both runs whose logs I read, and one that sealed came about a quarter of a survey hour later.

| emulated, under Linux 6.1 | at efc92ca | at 24fb1f0, by `make devices` in a fresh clone |
| --- | --: | --: |
| readings accepted | 120 | 119 |
| sealed before the loss | 116 | 116 |
| of those, from motes that then died | 50 | 51 |
| sealed and recovered over the radio | 116 | 116 |
| wrong values | 0 | 0 |
| frames dropped, of those that came in | 20.1% of 248,313 | 20.0% of 218,240 |
