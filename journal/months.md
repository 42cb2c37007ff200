# Playing the months

The store was built to keep 720 hours in 256 KB, but it had been tried for a month only at 300 motes, with even traffic, in which no mote gives many readings.
`python -m benchmarks.months FOLDER` plays harder ones. Payloads are random. A few motes give a third of the readings, 27 an hour each, and the other sources one an hour for as long
as they live. Another mote takes a dead source's place, so k are offered in every hour. The drone comes at hours 1, 720 and 760. The ground is a square with ten neighbours and 10% loss.

## What they found
| fault | how it showed | mend |
| --- | --- | --- |
| A source had room for only 304 pending readings, with half of its flash empty | After the landslide, sources of a reading an hour were refused 10,508 times. The yield was 62%, where plain loggers gave 77%. With a fifth dead on day 1 it was 50% | a longer period and a truer count of its pages leave room for 504, and for 618 at full size |
| A source that was full of a backlog never logged again | In the 36 hours after the roll call, 74% of hourly offers were still refused, against promise 7 | it no longer counts its own readings against the room to spare |
| At 3,000 motes, one failed page began an overload that did not end | Of 19, 28 and 30 pages in three spans of eight hours, 16, 18 and 12 sealed, and the frames doubled | relays had reckoned with one train for all their large children, which the ideal radio did not share. Reckoning truly took the first 13 pages from 6 sealed to 13. That radio now shares fragments too |

The third did not show in a few hours at 150 or 700 motes, and so has a test at full size.

