# A radio that sleeps, for a client

**The problem.** Every energy figure was of a radio that only `sim` and `run` could use. `frostline up` refused a plan's scenario, and `frostline mote` could only listen all the time.
All figures here are **emulated**, at cba702e, on a shared server of 32 cores whose load was 10 to 26.

## A live mesh
`run` already played the radio in lock step, so `up` now uses that backend. Three things were missing: setting its clock on a resume, steps shorter than a segment near real time, and a pace that forgets a lag.
The old pace counted from the run's start, so a resumed mesh would have slept for all its past, and a slow round was followed by a race.

With 120 motes on `rendezvous`, the first round took 17 s for 4 survey minutes, and the next two hours about two minutes, which is the default pace. The README's try takes 55 s.

## Who owns the time
The options that lost were not built.

| option | |
| --- | --- |
| the system's clock times `--speed`, as on UDP | The link layer leaves a host 14 ms. At 120 times real time that is 0.12 ms, and the median turn below takes 0.3. Nothing would seal |
| the host estimates the co-processor's clock between messages | Two clocks, and an estimate that steps back whenever a bench stalls. A mote takes that for a set-back |
| a protocol for the emulator alone, like the lock step's | The bench would not test what firmware must speak |
| **the co-processor owns the clock, and the two take turns** | Chosen. Stop-and-wait is needed anyway, for a line that loses bytes. The host's alarm goes in its reply, so the mote runs only in a turn. An emulator then just holds its time while a report is unanswered, and the daemon cannot tell |

`Host` did not change. Its clock's `real_s_until`, which it calls before each wait, ends the turn.
The emulator stays behind the survey's clock, so it needs no state to restart without turning time back.

## The line
Spinel, OpenThread's protocol for a co-processor, has no order that samples, sleeps and then acts. So the messages are new, and the rest is not: MessagePack by `msgspec`, which checks each field's type and range, `cobs`, and zlib's CRC-32.
COBS adds one byte in 254, where HDLC's escapes can double a frame, and so its time on the line. Lock step packs timed orders with the same structs.

The fuzzer ran 1,000,000 cases with no failure. About 100,000 were valid messages, which went on to the emulator and to a host's session.

## The drone
The testbed's visit takes no time, and the contract has only the call. The first idea was for a mote to listen from the call until its visit. That costs 56 mW while the drone visits its neighbours, and a forged call would do the same, so the host would have had to ration it.
Sampling 32 times a second for 30 s costs 1.1% however many calls are forged, and needs nothing of the host. Each request pays 31 ms for it. A flight over six motes took 35 s, and kept a radio on for 1.4 s at most.

## Measured
Six daemons at `--speed 3600`, each with a reading an hour for 12 hours, and then two hours more and a flight. One run of each. The time asleep is of the worst mote, and counts the visit as on.

| `--latency-ms` | sealed, of 72 | actions missed | asleep | busiest, mJ an hour | times real time |
| --: | --: | --: | --: | --: | --: |
| 5 | 72 | 9 of 6,990 | 99.97% | 71 | 3,600 |
| 10 | 72 | 58 of 6,958 | 99.97% | 70 | 3,600 |
| 13 | 72 | 76 of 6,443 | 99.97% | 66 | 3,600 |
| 20 | **0** | 43,413 of 97,634 | 99.77% | 476 | 1,000 |
| 50 | **0** | 30,596 of 70,584 | 99.74% | 536 | 1,200 |

So there is a cliff at the link layer's gap between the steps of an exchange. In the first three runs, the real time from an outcome to its reply had a median of 0.3 to 0.4 ms, and 99% took under 2.6 ms. 5 of 37,000 took over 12 ms.
That is a server, on a socket. A board that is ten times slower would be late in over 1% of its turns, and nobody has tried one.

- The test of six daemons, with one killed and one stopped, passed with all its processes on one core beside two busy loops. The radios slept 99.90% to 99.97%.
- In five benches, 16 random faults each hit a daemon or the emulator, with SIGKILL or SIGSTOP. All 240 readings sealed and were exported, with no wrong value.
  One of the five flights was not `complete`: after nine kills in 14 hours, four of its six motes were `behind`, and the quorum is three.

## What is not known
- Whether a driver can acknowledge with the host's 16 bytes in 192 µs, and send wake-up frames so close together ([the two risks](coprocessor.md#what-the-firmware-needs-of-a-driver)).
- What a visit does to a round that is under way. The emulated one spoils no order.
- The power of the Linux board, which is far more than the radio's unless it too sleeps between reports. The daemon asks for one every ten seconds.

## What the firmware needs of a driver
The names are from OpenThread's `openthread/platform/radio.h`, and from the RF driver and `rf_ieee_cmd.h` of TI's CC13xx and CC26xx. They were checked against those headers, and **none of this has been built**.

| for | OpenThread's platform | TI's command chains |
| --- | --- | --- |
| Hello | `otPlatRadioEnable`, `otPlatRadioSetPanId`, `otPlatRadioSetShortAddress` | `RF_open`; `localPanID` and `localShortAddr` of `CMD_IEEE_RX` |
| ticks | the 32 kHz timer, converted to the microseconds of `otPlatRadioGetNow` | the real-time clock, converted to the 4 MHz radio timer |
| a sample | `otPlatRadioReceiveAt`, and `otPlatRadioGetRssi` within its window. `otPlatRadioEnergyScan` counts whole milliseconds, which is too long | `CMD_IEEE_RX` with `TRIG_ABSTIME` and an `endTime`, and `CMD_IEEE_CCA_REQ` |
| staying on after a sample | `otPlatRadioReceive`, then `otPlatRadioSleep` | a second `CMD_IEEE_RX` |
| giving up another's frame | the address filter, which may take in the whole frame | `frameFiltEn` with `frameFiltStop` |
| Receive | `otPlatRadioReceiveAt`, and `otPlatRadioReceiveDone` for each frame | `CMD_IEEE_RX` from `startTime` to `endTime`, and `RF_cancelCmd` at the last frame or at `give_up` |
| a frame's tick | `mRxInfo.mTimestamp`, which is the end of the SFD, 160 µs after the first byte | `bAppendTimestamp` |
| Transmit | `otPlatRadioTransmit` with `mTxDelayBaseTime` and `mTxDelay`, which also name the end of the SFD, and `mMaxFrameRetries` 0. The next frame follows `otPlatRadioTxDone` | a `CMD_IEEE_TX` for each frame, linked by `pNextOp`, the first with `TRIG_ABSTIME` |
| `assess` | `mCsmaCaEnabled`, with `mMaxCsmaBackoffs` 0 | `CMD_IEEE_CSMA` with `macMaxCSMABackoffs` 0, and `COND_STOP_ON_FALSE` |
| wake-up frames | one timed `otPlatRadioTransmit` for each | a ring of timed `CMD_IEEE_TX`, refilled as they end |
| `wants_ack` | the frame's acknowledgement request; `otPlatRadioTxDone` gives the acknowledgement | a `CMD_IEEE_RX` after the last frame. `CMD_IEEE_RX_ACK` only tells whether one came |
| `was_missed` | compare with `otPlatRadioGetNow` first | `pastTrig` 0 makes a start in the past an error |
| replacing an order | `otPlatRadioSleep`. Give the driver each action only just before it is due | `RF_flushCmd` |

**Two things are beyond both interfaces, and should be tried first.**

- *An acknowledgement with 16 bytes of the host's.* It is an Enh-Ack of 802.15.4-2015. OpenThread's drivers build those in 192 µs, but the interface fills them only with its own elements (`otPlatRadioEnableCsl`, `otPlatRadioConfigureEnhAckProbing`), so the driver needs a change.
  TI's `autoAckEn` sends only the plain kind, so the firmware must post a `CMD_IEEE_TX` as the frame arrives.
- *Wake-up frames every 32 ticks,* with gaps shorter than a sample. A driver that turns the transmitter round between frames may not manage that.

Neither interface has a meter or a thermometer. `on_s` is the firmware's own sum, and `celsius` is the chip's sensor, or nil.
