"""The destinations of the office's messages: an MQTT broker, InfluxDB, and a webhook.

A sink's `send` returns only once the other end has acknowledged every message, and otherwise raises
`Undelivered`. No sink queues anything: the office's file is the only queue (publisher.py).
"""

import logging
import re
import threading
import time
from collections.abc import Iterator, Sequence
from datetime import datetime
from hashlib import blake2b
from http import HTTPStatus
from typing import Any
from urllib.parse import SplitResult, parse_qsl, quote, unquote, urlencode, urlsplit

import msgspec
import requests
from paho.mqtt import client as mqtt
from paho.mqtt.enums import CallbackAPIVersion

from frostline.errors import UserError
from frostline.office.values import Notice, Revised, Values

Message = Values | Notice

_TIMEOUT_S = 20
_POLL_S = 0.1
_REASON_MAX = 200  # characters of another program's answer
_OF_THE_CONTENT = 400, 413, 415, 422  # the statuses that blame a message, and not the address or the server
_SINGLE, _DOUBLE = "'", '"'
_NOT_IN_A_LEVEL = re.compile(r"[%+#/]|[^ -~]")

_log = logging.getLogger("frostline.office")


class Undelivered(Exception):
    """Some messages may not have arrived. The text says why, and has no secret."""


class Rejected(Undelivered):
    """The destination works, but would not take one of the messages."""


class Sink:
    """One destination. Its address may hold a password, so only its `name` and `key` are shown or stored."""

    takes_values = True
    takes_notices = True
    keeps_points = False  # it has one value for each channel and time, which a later message replaces
    at_once = 100  # messages

    def __init__(self, option: str, url: str, schemes: Sequence[str]) -> None:
        try:
            self._url = urlsplit(url)
            is_usable = self._url.scheme in schemes and self._url.hostname and self._url.port != 0
        except ValueError:
            is_usable = False
        if not is_usable or not url.isprintable():
            raise UserError(f"--{option} needs an address that begins with {':// or '.join(schemes)}://")
        self.name = f"{option} at {self._url.netloc.rpartition('@')[2]}"
        self.key = blake2b(f"{self.name} {_without_secrets(self._url)}".encode(), digest_size=12).hexdigest()

    def send(self, messages: Sequence[Message]) -> None:
        raise NotImplementedError


class Mqtt(Sink):
    """Publishes with QoS 1. The address's path, if it has one, replaces `frostline` in the topics."""

    def __init__(self, url: str, ca_file: str | None = None) -> None:
        super().__init__("mqtt", url, ("mqtt", "mqtts"))
        self._prefix, self._ca_file = unquote(self._url.path).strip("/") or "frostline", ca_file
        if "+" in self._prefix or "#" in url or not self._prefix.isprintable():
            raise UserError("--mqtt has a + or a # that no topic may have; in a password, write # as %23")
        self._client: mqtt.Client | None = None
        self._has_hung_up = threading.Event()  # the broker, which the client's `is_connected` does not show
        self._refusal = ""  # what the broker has said against the connection or a message

    def send(self, messages: Sequence[Message]) -> None:
        """Publish the messages, and wait for the broker to acknowledge each.

        After a failure the client is replaced, since the old one would send its own queue again. A broker may
        refuse a message by hanging up, so a failure counts as a refusal if a new connection succeeds.
        """
        client = self._reached()
        try:
            sent = [client.publish(self.topic_of(one), msgspec.json.encode(one), qos=1) for one in messages]
            for one in sent:
                deadline_s = time.monotonic() + _TIMEOUT_S
                while not one.is_published():
                    if self._has_hung_up.is_set() or time.monotonic() > deadline_s:
                        raise OSError("the broker did not acknowledge it")
                    one.wait_for_publish(_POLL_S)
        except (OSError, RuntimeError) as error:
            self._hang_up()
            self._reached()
            raise Rejected(str(error)) from error
        if self._refusal:
            why, self._refusal = self._refusal, ""
            raise Rejected(f"the broker answered {why!r}")

    def _reached(self) -> mqtt.Client:
        try:
            return self._connected()
        except (OSError, RuntimeError) as error:
            self._hang_up()
            raise Undelivered(str(error)) from error

    def topic_of(self, message: Message) -> str:
        if isinstance(message, Values):
            return f"{self._prefix}/{level(message.survey)}/values/{level(message.station)}"
        group = "alarms" if message.alarm else "notices"
        return f"{self._prefix}/{level(message.survey)}/{group}/{message.kind}"

    def _connected(self) -> mqtt.Client:
        """A client that is connected to the broker.

        It speaks MQTT 5, in which a broker says when its access rules have dropped a message.
        """
        if self._client and not self._has_hung_up.is_set():
            return self._client
        self._hang_up()
        url, answered, self._refusal = self._url, threading.Event(), ""
        client = self._client = mqtt.Client(
            CallbackAPIVersion.VERSION2, protocol=mqtt.MQTTv5, reconnect_on_failure=False
        )

        def note(code: mqtt.ReasonCode) -> None:  # type: ignore[name-defined]
            self._refusal = str(code) if code.is_failure else self._refusal
            answered.set()

        has_hung_up = self._has_hung_up = threading.Event()
        client.on_disconnect = lambda *_: has_hung_up.set()
        client.on_connect = lambda _client, _data, _flags, code, _properties: note(code)
        client.on_publish = lambda _client, _data, _id, code, _properties: note(code)
        if url.username:
            client.username_pw_set(unquote(url.username), unquote(url.password or ""))
        if url.scheme == "mqtts":
            client.tls_set(self._ca_file)
        client.connect(url.hostname or "", url.port or (8883 if url.scheme == "mqtts" else 1883))
        client.loop_start()
        if not answered.wait(_TIMEOUT_S) or self._refusal:
            raise OSError(f"the broker did not take the connection: {self._refusal or 'no answer'}")
        return client

    def _hang_up(self) -> None:
        if client := self._client:
            self._client = None
            client.disconnect()
            client.loop_stop()


class _Http(Sink):
    def __init__(self, option: str, url: str, ca_file: str | None) -> None:
        super().__init__(option, url, ("http", "https"))
        self._session, self._ca_file = requests.Session(), ca_file

    def _post(self, body: bytes, content_type: str, url: SplitResult | None = None) -> requests.Response:
        """Post the body, and return the response.

        No redirection is followed, since that would turn the POST into a GET that seems to succeed.
        """
        try:
            return self._session.post(
                (url or self._url).geturl(),
                body,
                headers={"Content-Type": content_type},
                timeout=_TIMEOUT_S,
                allow_redirects=False,
                verify=self._ca_file or True,
            )
        except requests.RequestException as error:  # whose text has the address
            raise Undelivered(f"no answer ({type(error).__name__})") from error
        except OSError as error:  # the file of authorities is gone
            raise Undelivered(str(error)) from error

    def _require_success(self, response: requests.Response, words: str) -> None:
        if not HTTPStatus.OK <= response.status_code < HTTPStatus.MULTIPLE_CHOICES:
            kind = Rejected if response.status_code in _OF_THE_CONTENT else Undelivered
            raise kind(f"it answered {response.status_code} {words.strip()[:_REASON_MAX]!r}")


class Webhook(_Http):
    """Posts each alarm as JSON."""

    takes_values = False
    at_once = 1

    def __init__(self, url: str, ca_file: str | None = None) -> None:
        super().__init__("webhook", url, ca_file)

    def send(self, messages: Sequence[Message]) -> None:
        for one in messages:
            if isinstance(one, Notice) and one.alarm:
                response = self._post(msgspec.json.encode(one), "application/json")
                self._require_success(response, response.reason)


class Influx(_Http):
    """Sends values to InfluxDB, by posting its line protocol to a write address. Versions 1, 2 and 3 all have
    one.
    """

    takes_notices = False
    keeps_points = True

    def __init__(self, url: str, token: str | None = None, ca_file: str | None = None) -> None:
        super().__init__("influx", url, ca_file)
        query = dict(parse_qsl(self._url.query))
        if not query.keys() & {"db", "bucket"} or "precision" in query:
            raise UserError(
                "--influx needs an address such as http://localhost:8086/write?db=ridge, with no precision"
            )
        if token:
            self._session.headers["Authorization"] = f"Token {token}"

    def send(self, messages: Sequence[Message]) -> None:
        records = [one for one in messages if isinstance(one, Values)]
        if not (lines := [line for one in records for line in lines_of(one)]):
            return
        # A write cannot remove a field, so a point that is to lose its value is deleted first.
        stale = [
            point
            for one in records
            if isinstance(one, Revised)
            for point in _points_of(one)
            if point["fields"]["value"] is None
        ]
        refusal = next(filter(None, map(self._delete, stale)), None)
        response = self._post("\n".join(lines).encode(), "text/plain; charset=utf-8")
        if 400 <= response.status_code < 500 and "beyond retention policy" in response.text:
            _log.warning("%s keeps no values as old as some of these, and has taken the rest", self.name)
        else:
            self._require_success(response, response.text)
        if refusal:
            raise Rejected(f"it has taken the flag, but may keep an earlier value: {refusal}")

    def _delete(self, point: dict[str, Any]) -> str:
        """Delete the point. Return why InfluxDB would not, or nothing."""
        url, time = self._url, f"{point['time']:%Y-%m-%dT%H:%M:%S.%fZ}"
        folder, tags = url.path.rpartition("/")[0], {key: one for key, one in point["tags"].items() if one}
        if "bucket" in dict(parse_qsl(url.query)):
            named = {"_measurement": point["measurement"], **tags}
            terms = (f"{key}={_quoted(one, _DOUBLE)}" for key, one in named.items())
            body = msgspec.json.encode({"start": time, "stop": time, "predicate": " AND ".join(terms)})
            response = self._post(body, "application/json", url._replace(path=f"{folder}/delete"))
        else:
            same = " AND ".join(f'"{key}" = {_quoted(one, _SINGLE)}' for key, one in tags.items())
            query = f"DELETE FROM {point['measurement']} WHERE {same} AND time = '{time}'"
            body, form = urlencode({"q": query}).encode(), "application/x-www-form-urlencoded"
            response = self._post(body, form, url._replace(path=f"{folder}/query"))
        if (
            HTTPStatus.OK <= response.status_code < HTTPStatus.MULTIPLE_CHOICES
            and '"error"' not in response.text
        ):
            return ""
        return f"it answered {response.status_code} {response.text.strip()[:_REASON_MAX]!r}"


def lines_of(record: Values) -> Iterator[str]:
    """Yield a line of InfluxDB's protocol for each value of the record.

    A repeat has the same tags and time, so it does no harm. A record whose time is unknown or in doubt gives
    no line.
    """
    from influxdb_client.client.write.point import Point  # which is slow to import

    return (Point.from_dict(point).to_line_protocol() for point in _points_of(record))


def _points_of(record: Values) -> Iterator[dict[str, Any]]:
    if record.time and not record.time_in_doubt:
        for channel, flag in record.flags.items():
            tags = {"survey": record.survey, "station": record.station, "mote": str(record.mote)}
            tags |= {
                "depth_m" if record.kind == "borehole" else "field": channel,
                "unit": record.units[channel],
            }
            yield {
                "measurement": record.kind,
                # Line protocol has no way to write a backslash at the end of a tag, or before a comma.
                "tags": {key: text.replace("\\", "%5C") for key, text in tags.items()},
                "fields": {"value": record.values[channel], "flag": flag},
                "time": datetime.fromisoformat(record.time),
            }


def _quoted(tag: str, mark: str) -> str:
    return mark + tag.replace(mark, f"\\{mark}") + mark


def level(name: str) -> str:
    """Escape a name for use as one level of an MQTT topic. `+`, `#`, `/`, `%` and unprintables are
    percent-encoded.
    """
    return _NOT_IN_A_LEVEL.sub(
        lambda found: (
            found[0] if not found[0].isascii() and found[0].isprintable() else quote(found[0], safe="")
        ),
        name,
    )


def _without_secrets(url: SplitResult) -> str:
    """The address's path and query, without the user and password that InfluxDB 1 takes there.

    A destination is known by these, so a new password does not make a new destination.
    """
    return f"{url.path}?{[pair for pair in parse_qsl(url.query) if pair[0] not in ('u', 'p')]}"
