"""A real office, with a real Mosquitto and InfluxDB and a webhook, each on a free port of loopback."""

import getpass
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import tarfile
import threading
import time
from contextlib import ExitStack, suppress
from dataclasses import replace
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
import requests
from paho.mqtt import client as mqtt

from frostline.device.clock import SurveyClock
from frostline.drone.archive.with_office import open_with_office
from frostline.formats.probe import ProbeLayout
from frostline.formats.survey import HOUR_S, Survey
from frostline.formats.survey_file import pack_survey, read_survey
from frostline.gateway.client import Client, NotStored, read_credential
from tests.support.bench import wait_until
from tests.support.commands import PROGRAM, frostline
from tests.support.ports import free_port
from tests.support.uploads import batch, signed, upload

PROBE = ProbeLayout([0, 0.5, 1])
SURVEY = Survey("ridge", 24, 10, "pages", bytes(32), holders=3, depths_m=PROBE.depths_m)


def is_listening(port: int) -> bool:
    with suppress(OSError), socket.create_connection(("127.0.0.1", port), 1):
        return True
    return False


class Program:
    """A server that can be killed and started again on the same port and files."""

    def __init__(self, folder: Path, name: str) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self.folder, self.port, self.log = folder, free_port(), folder / f"{name}.log"
        self.command: list[object] = []
        self.process: subprocess.Popen | None = None

    def start(self):
        with self.log.open("a") as log:
            self.process = subprocess.Popen(list(map(str, self.command)), stdout=log, stderr=log)
        wait_until(lambda: self.process.poll() is not None or self.is_ready(), f"{self.command[0]} is up")
        assert self.process.poll() is None, self.log.read_text()
        return self

    def is_ready(self) -> bool:
        return is_listening(self.port)

    def kill(self, how: int = signal.SIGKILL) -> int | None:
        if self.process and self.process.poll() is None:
            self.process.send_signal(how)
            return self.process.wait(60)
        return None

    def __enter__(self):
        return self

    def __exit__(self, *_) -> None:
        self.kill()


def _installed(name: str) -> str:
    return shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin") or pytest.skip(
        f"{name} is not installed"
    )


class Broker(Program):
    """Mosquitto, with a subscriber whose session outlasts the broker's restarts."""

    def __init__(self, folder: Path, settings: str = "") -> None:
        super().__init__(folder, "mosquitto")
        (config := folder / "mosquitto.conf").write_text(
            f"listener {self.port} 127.0.0.1\nallow_anonymous true\nuser {getpass.getuser()}\n"
            f"persistence true\npersistence_location {folder}/\nmax_queued_messages 0\n{settings}\n"
        )
        self.command = [_installed("mosquitto"), "-c", config]
        self.url, self.heard = f"mqtt://127.0.0.1:{self.port}", []
        self._client = mqtt.Client(mqtt.CallbackAPIVersion.VERSION2, "listener", clean_session=False)

    def listen(self):
        subscribed, client = threading.Event(), self._client
        client.on_connect = lambda *_: client.subscribe("#", 1)
        client.on_subscribe = lambda *_: subscribed.set()
        client.on_message = lambda _, __, one: self.heard.append((one.topic, json.loads(one.payload)))
        client.reconnect_delay_set(1, 1)
        client.connect("127.0.0.1", self.port)
        client.loop_start()
        assert subscribed.wait(60)
        return self

    def messages(self, part: str) -> list[dict]:
        return [message for topic, message in list(self.heard) if f"/{part}/" in topic]

    def __exit__(self, *_) -> None:
        self._client.disconnect()
        self._client.loop_stop()
        self.kill()


class Influx(Program):
    """InfluxDB 1, with the database `ridge`. It reports to nobody."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder, "influxd")
        (config := folder / "influxdb.conf").write_text(
            f"reporting-disabled = true\nreporting-enabled = false\n"
            f'bind-address = "127.0.0.1:{free_port()}"\n'
            f'[meta]\ndir = "{folder}/meta"\n[data]\ndir = "{folder}/data"\nwal-dir = "{folder}/wal"\n'
            f'[monitor]\nstore-enabled = false\n[http]\nbind-address = "127.0.0.1:{self.port}"\n'
        )
        self.command = [_installed("influxd"), "-config", config]
        self.url = f"http://127.0.0.1:{self.port}/write?db=ridge"

    def ask(self, query: str) -> list[dict]:
        url = f"http://127.0.0.1:{self.port}/query"
        [result] = requests.post(url, {"db": "ridge", "q": query}, timeout=60).json()["results"]
        found = result.get("series", [])
        return [dict(zip(one["columns"], row, strict=True)) for one in found for row in one["values"]]

    def write(self, line: str) -> None:
        requests.post(self.url, line, timeout=60).raise_for_status()

    def start(self):
        super().start().ask("CREATE DATABASE ridge")
        return self


class Hook(ThreadingHTTPServer):
    """A webhook, which keeps what it is posted unless its `status` is a failure."""

    def __init__(self, certificate: Path | None = None) -> None:
        self.posted, self.status = [], 200

        class Handler(BaseHTTPRequestHandler):
            def do_POST(handler) -> None:  # noqa: N805
                body, status = handler.rfile.read(int(handler.headers["Content-Length"])), self.status
                self.posted += [json.loads(body)] * (status == 200)
                handler.send_response(status)
                handler.end_headers()

            def log_message(self, *_) -> None:
                pass

        super().__init__(("127.0.0.1", 0), Handler)
        if certificate:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(certificate)
            self.socket = context.wrap_socket(self.socket, server_side=True)
        self.url = f"http{'s' * bool(certificate)}://127.0.0.1:{self.server_port}/hooks/s3cret"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_) -> None:
        self.shutdown()
        self.server_close()


class OfficeRig(Program):
    """A real survey's folder, which began some hours ago, and its office. Its gateways are made up."""

    def __init__(self, home: Path, hours_ago: float = 10, speed: float = 1, **of_the_survey) -> None:
        super().__init__(home, "office")
        start_unix_s = round(time.time() - hours_ago * HOUR_S / speed)
        self.survey = replace(SURVEY, start_unix_s=start_unix_s, clock_speed=speed, **of_the_survey)
        (home / "survey.toml").write_bytes(pack_survey(self.survey))
        self.archive, self.now_s = home / "drone" / "archive.sqlite", SurveyClock.of(self.survey).now_s
        self.url, self._clients, self._starts = f"https://127.0.0.1:{self.port}", ExitStack(), 0

    def start(self, *options: object):
        listen = f"127.0.0.1:{self.port}"
        self.command = self.command or [PROGRAM, "office", "run", self.folder, "--listen", listen, *options]
        self._starts += 1
        return super().start()

    def is_ready(self) -> bool:
        return self.log.read_text().count("until Ctrl-C") == self._starts

    def gateway(self, mote: int, url: str = "") -> "Gateway":
        frostline("office", "admit", self.folder, mote, "--url", url or self.url)
        gateway = Gateway(self, mote)
        self._clients.callback(gateway.client.close)
        return gateway

    def time_of(self, at_s: float) -> datetime:
        return datetime.fromtimestamp(self.survey.start_unix_s + int(at_s), UTC)

    def profile(self, mote: int, at_s: float, *values: float | None, **how) -> bytes:
        return signed(self.survey, mote, at_s, PROBE.pack(values, self.time_of(at_s)), **how)

    def archived(self) -> list[str]:
        with open_with_office(self.archive) as archive:
            return [one.reading for one in archive.readings()]

    def __exit__(self, *_) -> None:
        self._clients.close()
        self.kill()


class Gateway:
    """The real client, with made-up uploads."""

    def __init__(self, office: OfficeRig, mote: int) -> None:
        self.credential = read_credential(office.folder / "gateways" / f"{mote}.credential")
        self.client = Client(self.credential, own_key=office.survey.key_of(mote))
        self.mote, self._survey = mote, office.survey

    def send(self, *items, readings=(), **heartbeat) -> None:
        batches = (batch(self._survey, readings[at : at + 50]) for at in range(0, len(readings), 50))
        self.client.send(upload(self.mote, *items, *batches, **heartbeat))

    def insist(self, *items, readings=()) -> None:
        def is_stored() -> bool:
            with suppress(NotStored):
                self.send(*items, readings=readings)
                return True
            return False

        wait_until(is_stored, "the office has taken an upload")


def unpack_0_6_0(office: OfficeRig) -> dict:
    """Give the rig the survey, office and gateway that tests/office/earlier/make.py made with 0.6.0."""
    with tarfile.open(Path(__file__).parents[1] / "office/earlier/0.6.0.tar.xz") as kept:
        kept.extractall(office.folder, filter="tar")
    office.survey = read_survey(office.folder / "survey.toml")
    return json.loads((office.folder / "told.json").read_text())
