# The office: where its readings live, and how they are published

## The problem
A gateway's readings arrive at any hour, and belong to no flight. The archive was built on the opposite. Every row has a flight, a flight locks the folder for hours, a merge replaces the file, and the drone trusts the archive's readings when it tells a mote what it may erase.

## Where the readings go
| option | why not |
| --- | --- |
| Write to the archive, as a flight with no visits | Each upload would be a flight, and every rule of verdicts and clocks walks the list of flights. Uploads would also be refused for as long as a real flight has the lock. |
| Keep a queue, and move it into the archive between flights | The drone would skip readings that it already has. A pending reading would then count as fetched, and could be erased, on a copy that the drone's own card may lack. Two programs would also write one file that is often away in the field. |
| **A second file beside the archive, joined by readers** | Chosen. |

The first two were rejected by reading the code, and were not built. With the third, "the office makes no hour `complete`" and "nothing is erased on a gateway's word" hold because no flight opens the file. A test shows that the archive's bytes do not change.

**Times.** An office's reading is treated as if the first flight after its arrival had decoded it from other motes. `true_times.py` already has rules for such readings, so the only new rule is that nothing is taken after it arrives.

**Accounts.** A gap in the numbers of the last hour's readings is usually a page that is still on its way, so only readings from before the last flight enter a source's account.
My first rule chose them by their stamps. A clock that is set back then puts a late reading among the early ones, and the readings between would be named as missing although the office has them. They are now chosen by arrival and by number.

**Cost.** Readers must drop the office's copies of what flights have brought. Deleting those copies would lose them if the archive were then restored from a backup. So the office only marks them, under a digest of the archive's flights, and a reader that finds another digest compares everything again.
With 864,000 readings of 3,000 boreholes that no flight had brought, `status` took 51 s and `export` 48 s. I had expected to need a summary on disk. A profile showed that each read every row four times, through SQLite's cache of 2 MB, although rows lie in the order of arrival and are read by mote.
A reader now keeps each mote's checked rows, packed, up to 256 MB, and has a larger cache. The view of the site shares the open archive, and payloads that are no profiles are no longer unpacked one by one. That gave 24 s and 36 s on the same busy machine.
Of the 24 s, about 9 are the site file's 3,000 histories, which a flown archive costs too, and 6 are fetching and checking the rows once. 
Later the summaries ceased to make a row of each plain reading, and an export ceased to sort a site's records only to find that they are no profiles. In two alternating pairs, `status` took 22.9 and 18.5 s before and 13.3 and 12.5 s after. `export` took 22.2 and 26.3 s before and 22.2 and 20.1 s after, which is hardly more than the noise.
What is left is spread thinly over the 3,000 histories and the rows. Both commands use one core for it, since workers cannot share the snapshot of the office's file.
`watch` reads in another thread, so that an alarm never waits for that.

## The protocol
- **A pinned, self-signed certificate.** An authority's certificate needs a name, renewal, and a right clock on a board that nobody visits for a year. The pin needs none. A new connection costs under 2,000 bytes, and a call on an open one under 400, which a test measures through a relay.
- **A bearer token,** and not a MAC over the body, so that a stranger is refused before the body is read.
- **Tornado.** A threaded WSGI server was my first thought. But a gateway keeps its connection for half an hour to save handshakes, and an event loop holds idle connections for nothing, where a thread pool needs short timeouts.
- **A false batch does not refuse its upload.** An honest gateway can pass on a captured mote's forgery, and would then be stuck on it for ever.
- **Guesses are rationed.** A reading's MAC has 32 bits, which is enough against a radio. An uplink could try a hundred thousand a second, and so forge one in half a day. A gateway gets 200 false batches an hour, each of at most five guesses.

## Publishing
paho-mqtt's queue is in memory and drops messages when it is full. So no client library queues anything here. Each destination has a cursor into the office's file, which moves only after an acknowledgement. MQTT 5 is required because under 3.1.1 Mosquitto acknowledges a message that its access rules then drop. A test checks that such a denial is reported.

A record is read by the export's own `history_of`, so flags and corrections cannot differ between the two. That code works on columns, and takes 2.7 ms for one record. A second reader for single records would be far quicker, and a second copy of every rule.

| change | readings archived a second, counting repeats | records published to both a second |
| --- | --: | --: |
| each publisher in a free thread | 3,300 | under 130, and the run was stopped |
| publishers and saves take turns | 6,900 | 86 |
| and two destinations share a record's message | 7,700 | 95 |

These are single runs of 3, 1 and 72 hours of backlog on a busy server, so only the first step in the first column is clear. I had expected the shared message to double the publishing, and it did not.
A profile later showed why. Each hundred records, and each alarm, looked for the site file, and that parsed its 300 KB to see whether it is a scenario. The answer is now kept until the text changes. That saves up to half a second for each hundred records, whose messages took 0.19 s to make. Judging all of a record's values at once, and not field by field, left 0.13 s.
With both, the whole benchmark published 197 records a second. That is 5 ms each, so making the messages is no longer most of it, and the rest has not been profiled.

At first fresh values waited behind a backlog. Each step of a publisher now also sends the next fresh values, and remembers them only in RAM, since a repeat is allowed and a second cursor on disk would be one more thing to keep right.
