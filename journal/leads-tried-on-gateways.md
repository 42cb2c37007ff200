# Leads on gateways that did not repeat

An independent test tried these on real daemons of release 0.6.0, with a real office and Mosquitto. Each line is one run unless it says otherwise.
A reading counts as in time if it was in the office's file within an hour. In the runs under load, each payload was also compared with what was submitted, and looked for at the broker.

Unless a line says otherwise, 16 motes stood on a grid whose links lost a tenth of their frames. The four corners were gateways, k was 1,500, and 1,400 readings of 20 or 24 bytes were offered each hour.

| lead | what happened |
| --- | --- |
| Gateways at over 1,200 readings an hour lose pages | All 5,600 readings were in time. |
| They do if three of the four uplinks are down, or too slow | All 5,600 were in time with the uplinks down, and again with each limited to 10,000 bytes an hour. |
| They do if gateways die or restart | All 5,600 were in time when three died, and again when one was killed and restarted every 27 minutes. |
| They do if uplinks fail in turn | All 5,600 were in time. So were all 21,000 in three runs whose uplinks took three minutes to fail, one of them with two gateways at the ends of a strip. |
| They do if all sensors read on the hour | All 6,000 were in time at 1,500 an hour. So were all 5,700 at 1,900 an hour, with records of 6 bytes and links that lost a fifth of their frames. The case of 3,700 an hour needs a larger site, and was not tried. |
| Gateways on sleeping radios miss rounds | Among 10 motes on emulated co-processors, all 270 were in time with two gateways at 90 an hour. So were all 3,050 with four that restarted in turn, at 1,220 an hour. |
| The office drops the readings of a mote that its survey's file lacks | It archived and published the reading of a mote that had been added from a copy of the folder. |
| With 300 busy threads on one socket, some submissions get no reply | All 600 were accepted, by a lone mote at speed 1. |
| `--follow` takes a line that is only partly written | Files of 22 forms were written a byte at a time, under the follower's own class and with no daemon. It took no cut value and missed no row. The two tables with a row for each depth gave unfinished profiles too, which is T96. |

The other leads that were tried did repeat, and are O21 to O25, T95 and T97. A sensor that gives only error codes also left `status` with no sign of trouble after five hours, which is a case of T77.
