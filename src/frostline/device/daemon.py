"""`frostline mote`: one mote on this device's radio, flash and clock, with a socket for its sensor."""

import logging
import os
import sys
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from socket import socket
from typing import TYPE_CHECKING, Any, NoReturn

from frostline.device.battery import check_battery, read_battery
from frostline.device.binding import Binding
from frostline.device.clock import Pace, Standstill, uptime_s
from frostline.device.clock_lead import ClockLead
from frostline.device.clock_setting import ClockSetting
from frostline.device.coprocessor.line import Line, line_opener
from frostline.device.coprocessor.port import CoprocessorPort
from frostline.device.fate_answers import FateAnswers
from frostline.device.fates import KEPT, Fates
from frostline.device.files import open_locked
from frostline.device.first_image import begin_life, prepare_flash
from frostline.device.flash import DeviceFlash, open_flash
from frostline.device.flash_fates import FlashFates
from frostline.device.folder import MoteFolder
from frostline.device.host import HardwareClock, Host
from frostline.device.key_watch import KeyWatch
from frostline.device.outage import OutageWatch
from frostline.device.radio import DRONE, Radio, eui64_of, radio_opener
from frostline.device.radio_port import RadioPort
from frostline.device.refusal_file import RefusalFile
from frostline.device.row_list import add_row, rows_from
from frostline.device.seal_watch import SealWatch
from frostline.device.sensor_server import SensorServer, Undatable, listen_at
from frostline.device.settings_file import MoteSettings, read_settings
from frostline.device.unread_blocks import take_in_unread
from frostline.errors import UserError
from frostline.formats.call import is_call, pack_call
from frostline.formats.health import pack_battery
from frostline.formats.records import LOST_ROSTER
from frostline.formats.survey import DIRECT, HOUR_S, PAYLOAD_BYTES
from frostline.formats.version import NewerFormat
from frostline.mote.events import (
    ClockGap,
    DamageFound,
    MoteEvent,
    ReadingRefused,
    TwinFound,
    VisitRefused,
)
from frostline.mote.mote import Mote
from frostline.mote.ports import ReadingEvent, Refused
from frostline.mote.retry import succeeds
from frostline.mote.store.chip import SEGMENTS
from frostline.mote.time.clock import GAP_S, LAST_S

if TYPE_CHECKING:
    from frostline.gateway.service import GatewayOptions, GatewayService

# A neighbour's daemon needs so long, however fast a bench's clock runs. Earlier repeats would only delay it.
_ANSWER_REAL_MS = 10
_ANSWER_MS_MAX = 1_000  # by that clock, or each lost frame would cost too long
_WARNED_OF = ClockGap, DamageFound, ReadingRefused, TwinFound
_TEND_EVERY_REAL_S = 10.0
_SAVE_EVERY_S = HOUR_S // 2
_SET_BACK_REAL_S_MAX = 10.0  # that leaves a reading's time good to a minute

_log = logging.getLogger("frostline.mote")


def run_daemon(
    path: Path,
    radio: str,
    flash_path: Path | None,
    socket_path: Path | None,
    battery: Path | None = None,
    gateway: "GatewayOptions | None" = None,
) -> NoReturn:
    """Run the mote in the folder `path` until the process is stopped.

    Nothing is written until this process has the folder, the flash and the socket to itself.
    """
    folder = MoteFolder(path)
    settings = read_settings(folder.settings)
    open_radio = _opener_for(settings, radio)
    if battery:
        check_battery(battery)
    socket_path = socket_path or folder.socket
    deleted = folder.first_image, folder.fates, folder.clock_setting, folder.radio_lead, folder.refusals
    if flash_path and flash_path.resolve() in map(Path.resolve, (*deleted, folder.upgrade, folder.unread)):
        raise UserError(
            f"{flash_path} cannot be the flash, as the daemon deletes that file; leave --flash out"
        )
    with ExitStack() as stack:
        stack.callback(os.close, open_locked(path, os.O_RDONLY, "another daemon; stop that one first"))
        service = _gateway_service(settings, gateway) if gateway else None
        flash = open_flash(flash_path or folder.flash, settings.config.flash_bytes)
        stack.callback(flash.close)
        listening_s = uptime_s()
        listener = stack.enter_context(listen_at(socket_path))
        stack.callback(socket_path.unlink, missing_ok=True)
        try:
            flash.skip_bad_blocks(is_new=folder.first_image.exists() or folder.upgrade.exists())
            prepare_flash(flash, settings.config, folder.first_image)
            flash.check()
            daemon = Daemon(
                settings, flash, open_radio, listener, folder, battery, listening_s, radio, service
            )
        except OSError as error:
            if not flash.last_error:
                raise
            raise UserError(f"the mote cannot boot: {flash.last_error}; mend or replace the flash") from error
        _log.info(
            "mote %d of %s is up, on %s and %s", settings.config.mote, settings.survey, radio, flash.path
        )
        if service:
            service.start()
        daemon.run()


def _gateway_service(settings: MoteSettings, options: "GatewayOptions") -> "GatewayService":
    from frostline.gateway.service import GatewayService

    clock = settings.clock
    return GatewayService(
        settings.config.mote,
        options,
        clock.now_s,
        lambda: uptime_s() * clock.speed,
        clock.speed,
        settings.config.own_key,
    )


def _factory_for(gateway: "GatewayService | None") -> Callable[..., Mote]:
    """The class of the daemon's mote. A gateway's code is imported only if the mote is a gateway."""
    if not gateway:
        return Mote
    from frostline.mote.gateway import GatewayMote

    return partial(GatewayMote, gateway.keep, gateway.is_behind)


def _opener_for(settings: MoteSettings, spec: str) -> Callable[[], Radio] | Callable[[], Line]:
    if settings.config.link_layer != DIRECT:
        return line_opener(spec)
    return radio_opener(spec, settings.config.mote)


class Daemon:
    """Runs one mote on a device. It boots the mote when it is made, and sends the mote's frames and notices
    on.

    - `open_radio` opens the serial line to a radio co-processor, unless the survey's radios are always on.
    - `radio` is the radio's name on the command line, by which an always-on radio's address is found.
    - `listening_s` is the uptime since which requests may have been waiting at `listener`.
    """

    def __init__(
        self,
        settings: MoteSettings,
        flash: DeviceFlash,
        open_radio: Callable[[], Any],
        listener: socket,
        folder: MoteFolder,
        battery: Path | None = None,
        listening_s: float | None = None,
        radio: str = "",
        gateway: "GatewayService | None" = None,
    ) -> None:
        self._gateway = gateway
        self._battery = battery
        self._binding = binding = Binding(folder, settings, is_on_udp=radio.startswith("udp:"))
        self._settings = settings
        self._flash = flash
        self._take_in_unread = partial(take_in_unread, folder, settings.config, flash)
        self._awaits_a_block = bool(flash.kept_blocks)
        config = settings.config
        sleeps = config.link_layer != DIRECT
        coprocessor = (
            CoprocessorPort(open_radio, config.mote, settings.clock, folder.radio_lead, binding.check)
            if sleeps
            else None
        )
        self._clock: HardwareClock = coprocessor or settings.clock
        self._fresh_s = coprocessor.fresh_s if coprocessor else settings.clock.now_s
        # An emulator's time falls behind the system's, and catches up.
        self._keeps_pace = not sleeps or settings.clock.speed == 1
        self._host: Host[Mote] = Host(_factory_for(gateway), config, settings.protocol, flash, self._clock)
        self._mote = self._host.mote
        on_flash = FlashFates(self._mote.state)
        self._fates = Fates(folder.fates, on_flash.found, on_flash.put)
        self._answers = FateAnswers(self._mote, self._fates)
        self._seals = SealWatch(self._mote, lambda: self._fates.unsealed_since_s)
        self._note_fates()
        self._refusals = RefusalFile(folder.refusals, self._mote.state, self._mote.source.refusal_count)
        self._rows = folder.rows
        self._saved_s = self._mote.state.now_s
        booted_s = uptime_s()
        if self._keeps_pace:
            self._mote.attach_uptime(lambda: int((uptime_s() - booted_s) * settings.clock.speed))
        self._lead = ClockLead(self._mote.state, lambda: uptime_s() * settings.clock.speed)
        self._mote.radio.answer_ms = int(min(_ANSWER_REAL_MS * settings.clock.speed, _ANSWER_MS_MAX))
        self._setting = ClockSetting(folder.clock_setting, self._mote.state)
        if self._setting.has_left_a_doubt:
            self._mote.source.held.note_doubt()
        self._pace = Pace(settings.clock.speed, has_own_crystal=sleeps)
        self._pace.read(coprocessor.reckoned_s if coprocessor else settings.clock.now_s)  # its baseline
        self._outages = OutageWatch(folder.system_clock, settings.clock, self._mote.clock)
        has_run_before = bool(self._mote.state.owner and self._mote.state.owner.life)
        has_system_time = not coprocessor or coprocessor.has_system_time
        if self._has_lost_time() or (has_system_time and self._outages.may_have_slipped(has_run_before)):
            self._mote.doubt_clock()
        # Until a visit has set the clock, a step may have put it right, and so shows earlier readings wrong.
        is_unset = not self._mote.clock.visited_s and bool(self._mote.state.store.readings.newest)
        if has_system_time and is_unset and self._outages.way_stepped():
            self._mote.source.held.note_doubt()  # since the size of that step is not known
            self._mote.doubt_clock(has_stepped=True)
        self._setting.note()
        binding.attach(self._mote.state)
        self._mote.attach_board(self._binding.answer_drone)
        self._keys = KeyWatch(
            self._mote.radio.neighbours.table, sleeps, lambda: 0 <= self._mote.source.company < config.quorum
        )
        self._standstill = None if sleeps else Standstill(settings.clock)
        if coprocessor:
            coprocessor.attach(self._host, self._take_frame, self._setting.note)
        self._radio = coprocessor or RadioPort(
            self._host, partial(self._open_checked, open_radio, radio), self._take_frame
        )
        self._sensors = SensorServer(
            self._host, listener, self._answer_sensor, listening_s or uptime_s(), settings.clock.speed
        )
        self._tend()

    def _open_checked(self, open_radio: Callable[[], Radio], spec: str) -> Radio:
        self._binding.check(eui64_of(spec))
        return open_radio()

    def _note_fates(self) -> None:
        """Record in the file of fates which readings have sealed or become safe, before the mote can erase
        them.
        """
        has_more = self._mote.source.late.has_untold or bool(self._mote.notices)
        with suppress(OSError):
            while has_more:
                has_more = self._mote.source.late.tell_more()
                self._fates.add(self._mote.notices)  # old seals do not show that sealing goes on
                self._mote.notices.clear()

    def _has_lost_time(self) -> bool:
        """Whether the system's clock has been reset since the drone last set the mote's time. Call this at
        the boot.

        A clock with no battery starts again from 1970, or from a time that was saved. The drone's correction
        then no longer fits it.
        """
        clock = self._mote.clock
        has_gone_back = self._mote.state.down_s < -_SET_BACK_REAL_S_MAX * self._settings.clock.speed
        return bool(clock.visited_s) and (has_gone_back or (clock.hardware_s < 0 and clock.correction_s != 0))

    def run(self) -> NoReturn:
        self._host.run(self)

    def broadcast(self, frames: list[bytes]) -> None:
        if not self._keeps_out():
            self._radio.send(frames)

    def _keeps_out(self) -> bool:
        return self._is_clock_stopped() or self._mote.state.is_on_another_board

    def _is_clock_stopped(self) -> bool:
        """Whether the mote's clock stands still, in which case the mote keeps out of the mesh.

        It would answer but never report, and all the others would wait for it.
        """
        return bool(self._standstill and self._standstill.is_on())

    def notify(self, notices: list[ReadingEvent]) -> None:
        self._fates.add(notices)
        self._seals.note(notices)
        if any(notice.state == "sealed" for notice in notices):
            self._keys.note_seal()

    def report(self, events: deque[MoteEvent]) -> None:
        for event in events:
            if isinstance(event, VisitRefused):
                _log.error("%s", NewerFormat("a drone was refused: it", event.drone_format))
                continue
            fields = ", ".join(f"{name} {value}" for name, value in event._asdict().items())
            level = logging.WARNING if isinstance(event, _WARNED_OF) else logging.INFO
            _log.log(level, "hour %.3f: %s: %s", self._clock.now_s() / HOUR_S, type(event).__name__, fields)

    def note_timer(self) -> None:
        """Before each of the mote's timers, measure how fast the clock runs, and save the mote's state if
        that is due.

        A quiet mote seldom saves by itself. After a restart it would then take its data to be younger than it
        is.
        """
        state = self._mote.state
        if self._keeps_pace:
            self._lead.note(self._clock.now_s())
        if state.now_s >= self._saved_s + _SAVE_EVERY_S:
            self._saved_s = state.now_s
            succeeds(state.save_state, tries=1)

    def _tend(self) -> None:
        self._host.later(_TEND_EVERY_REAL_S, self._tend)
        mote = self._mote
        if self._flash.is_whole_again():
            _log.warning("all of the flash works again, so the daemon starts anew")
            os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])
        if self._standstill:  # a co-processor's clock is read afresh only when it is needed
            self._checked_s(self._clock.now_s)
        # The clock was set back, and the mote's deadline would otherwise be that much later.
        if (clock_s := self._clock.now_s()) < mote.clock.hardware_s - 1:
            mote.handle_timer(clock_s)
        if self._battery:
            mote.attach_to_health(pack_battery(read_battery(self._battery)))
        self._is_clock_stopped()  # for the status
        self.notify([])
        self._setting.tend()
        self._refusals.note()
        self._binding.tend()
        if self._flash.kept_blocks - self._flash.bad_blocks:  # so they wait for room
            with suppress(OSError, UserError):
                self._awaits_a_block = self._take_in_unread(mote.state)
        self._keys.tend(mote.clock.monotonic_s)
        self._outages.note()
        with suppress(OSError):  # the flash has logged it, and the next tending tries again
            begin_life(mote.state, mote.config)

    def _checked_s(self, read_clock: Callable[[], float]) -> float:
        """Read the clock, to date a reading or a visit, and tell the mote if the clock has stopped or jumped.

        The mote cannot notice a stop or a small jump by itself.
        """
        clock_s, is_steady = self._pace.read(read_clock)
        if self._keeps_pace and not is_steady:
            self._mote.source.stamps.end_run()
            if self._pace.has_stepped():
                self._mote.doubt_clock(has_stepped=True)
                self._setting.note()
        return clock_s

    def _take_frame(self, sender: int, frame: bytes) -> None:
        mote = self._mote
        if sender == DRONE:
            if is_call(frame) and self._binding.wants_visit:
                frame = pack_call(excused=())
            reply = list(mote.handle_request(frame, self._checked_s(self._clock.now_s)))
            self._setting.note()
            self._outages.note()
            self._keys.note_request(frame, mote.config.own_key)
            self._radio.send(reply, DRONE)
            self._note_fates()
        elif not self._keeps_out():
            opened = mote.radio.opened
            mote.receive_frame(sender, frame, self._clock.now_s())
            self._keys.note_frame(sender, frame, mote.radio.opened > opened)

    # The sensor's requests

    def _answer_sensor(self, request: dict[str, Any]) -> dict[str, Any]:
        match request:
            case {"do": "submit", "payload": str(digits)}:
                if not isinstance(is_urgent := request.get("urgent", False), bool):
                    return {"error": "urgent is true or false"}
                will_retry = request.get("will_retry") is True
                reply = self._submit(digits, request.get("uptime_s"), will_retry, is_urgent)
                self._refusals.note()
                return reply
            case {"do": "fate", "reading": str(reading)}:
                return self._fate(reading)
            case {"do": "status"}:
                self._catch_up()
                return self._status()
            case {"do": "list_row", "row": str(line)}:
                return add_row(self._rows, line)
            case {"do": "listed_rows", "from": int(first_byte)}:
                return rows_from(self._rows, first_byte)
        return {"error": "the requests are submit with a payload, fate with a reading, and status"}

    def _catch_up(self) -> None:
        """After a long pause, let the mote read its clock, since a waiting request comes before any timer."""
        if (clock_s := self._clock.now_s()) > self._mote.wake_at_s + GAP_S:
            self._mote.handle_timer(clock_s)

    def _submit(
        self, digits: str, told_uptime_s: object, will_retry: bool, is_urgent: bool
    ) -> dict[str, Any]:
        try:
            payload = bytes.fromhex(digits).ljust(PAYLOAD_BYTES, b"\0")
        except ValueError:
            return {"error": "the payload is not hex"}
        if len(payload) > PAYLOAD_BYTES:
            return {"error": f"a reading has {PAYLOAD_BYTES} bytes at most, and this has {len(payload)}"}
        if isinstance(told_uptime_s, bool) or not isinstance(told_uptime_s, int | float | None):
            return {"error": "uptime_s is not a number"}
        clock_s = self._checked_s(self._fresh_s)
        if why := self._binding.trouble:
            self._mote.handle_timer(clock_s)
            self._mote.source.note_refusal(payload, why, 0.0, will_retry)
            return {"refused": why}
        try:
            waited_s = self._sensors.waited_real_s(told_uptime_s)
        except Undatable as late:
            self._mote.handle_timer(clock_s)  # by which it reads its clock
            ago_s = late.real_s * self._settings.clock.speed
            self._mote.source.note_refusal(payload, str(late), ago_s, will_retry)
            return {"refused": f"{late}; offer it again", "held_up": True}
        # Since `clock_s` the daemon may have been held up, or an emulator's time may have stood still.
        now_s = self._clock.reckoned_s() if isinstance(self._clock, CoprocessorPort) else self._clock.now_s()
        ago_s = max(waited_s * self._settings.clock.speed - max(now_s - clock_s, 0), 0)
        try:
            return {"reading": self._mote.submit_reading(payload, clock_s, ago_s, will_retry, is_urgent)}
        except Refused as refusal:
            cause = self._flash.last_error if self._mote.is_flash_failing else ""
            return {"refused": f"{refusal}: {cause}" if cause else str(refusal)}

    def _fate(self, reading: str) -> dict[str, Any]:
        self._catch_up()
        return self._answers.reply(reading, self._flash.last_error, self._awaits_a_block)

    def _store_troubles(self) -> Iterator[str]:
        state = self._mote.state
        if state.store.is_full(state.now_s) or self._mote.source.crowds_pages():
            yield "its flash is full, so it refuses some or all readings until others seal; fly over it"
        if bad := state.store.bad_segments():
            yield (
                f"{bad} of the {SEGMENTS} segments of its flash are damaged or worn, and are left as they"
                " are in case they hide readings; if this lasts, fly over it and then replace the flash"
            )
        if state.store.are_keys_in_doubt:
            yield "its newest key may be on flash that it cannot read, so it is out of the mesh; fly over it"

    def _flash_trouble(self) -> str:
        is_failing = not succeeds(self._flash.check, tries=1) or self._mote.is_flash_failing
        error = self._flash.last_error
        if is_failing:
            why = error or "it is full, or does not keep what is written"
            return f"the flash is failing, so this mote takes no readings and does not vote: {why}"
        return error and f"the flash has failed since the daemon started: {error}"

    def _doubts(self) -> Iterator[str]:
        """Yield words for what a loss of flash has left in doubt, until the drone comes."""
        if self._mote.clock.is_in_doubt:
            yield "its clock's setting, so its readings are marked; a flight before any restart dates them"
        if self._mote.state.roster_version == LOST_ROSTER:
            yield "its roster, so it is no part of a seal's majority until the drone has met it"

    def _status(self) -> dict[str, Any]:
        mote = self._mote
        hour = (self._fresh_s() + mote.clock.correction_s) / HOUR_S
        succeeds(mote.source.held.lapse, tries=1)
        fates = list(self._fates.states.values())
        erased = mote.source.held_count - mote.state.store.readings.held_count
        held, held_and_erased = (0, 0) if mote.source.held.is_in_doubt() else (mote.source.held_count, erased)
        troubles = [self._radio.trouble, self._flash_trouble(), self._fates.trouble, *self._keys.troubles()]
        troubles += [*self._store_troubles(), self._binding.trouble]
        if mote.state.is_disowned and not self._binding.is_another_board:
            troubles.append(
                "another device has its id, so it only relays; fly over each while the other is off, then"
                " switch that off, and erase this flash"
            )
        if hour < 0:
            troubles.append("its clock is before the survey's start, so it dates no reading; set it, or fly")
        elif hour * HOUR_S >= LAST_S:
            troubles.append(
                "its clock is past the survey's ten years, so it dates no reading; set it, or begin anew"
            )
        if self._standstill and self._standstill.was_on:
            troubles.append("its clock stands still or crawls, so it keeps out of the mesh; mend the clock")
        troubles += self._gateway.troubles() if self._gateway else []
        troubles.append(self._seals.trouble())  # last, since any other may be its cause
        return {
            "survey": self._settings.survey,
            "start_unix_s": self._settings.start_unix_s,
            "depths_m": self._settings.depths_m,
            "mote": mote.config.mote,
            "readings_per_hour": mote.config.readings_per_hour,
            "record_bytes": mote.config.record_bytes,
            "window_hours": mote.config.window_s // HOUR_S,
            "hour": hour,
            "neighbours": self._seals.neighbours(),
            "in_round": mote.rounds.is_in_round(),
            "pending": mote.source.pending_count + erased,
            "held": held,
            "held_and_erased": held_and_erased,
            "fetched": mote.source.fetched_count,
            "sealed": fates.count("sealed"),
            "expired": fates.count("expired"),
            "of_latest": len(fates) if len(fates) >= KEPT else None,
            "room_bytes": max(mote.state.room_bytes(), 0),
            "troubles": [trouble for trouble in troubles if trouble],
            "doubts": list(self._doubts()),
            "counters": mote.telemetry.counters,
        } | ({"gateway": self._gateway.status()} if self._gateway else {})
