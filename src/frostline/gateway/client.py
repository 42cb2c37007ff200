"""A gateway's link to the office: its credential, and the sending of one upload (docs/gateway.md).

An upload is the body of `POST /upload`, with the credential's token as a bearer token. Only the status 204
says that the office has it on its disk. The gateway trusts no certificate but the one in its credential, so
it needs no authority, no name in DNS and no right clock.

Each request also has a *proof*, which only the mote's own key can make from the token. By that the office
refuses a credential that was given to another survey's mote.
"""

import hashlib
import http.client
import ipaddress
import select
import ssl
import time
from contextlib import suppress
from math import inf
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from frostline.coding.primitives import mac
from frostline.errors import UserError

PATH = "/upload"
LAST_NUMBER = "Frostline-Last-Number"  # a header of the answer to a replay
PROOF = "Frostline-Proof"  # a header of a request
# What a request and its answer take besides the upload, in HTTP and TLS. A new connection adds the second.
REQUEST_BYTES = 350
HANDSHAKE_BYTES = 2_000
_PIECE_BYTES = 16_384  # a record of TLS, which adds 22 bytes
_TIMEOUT_S = 180  # of each wait for the network, besides the time that the bytes may need
_RATE_MIN = 12_000 / 3_600  # bytes a second of the slowest uplink that suffices (docs/gateway.md)
_SLOWS_BY = 4  # times, at most, that a connection is expected to slow down
_UPLOAD_S = 300  # that an upload should take at most, since an alarm waits behind it
_REASON_BYTES_MAX = 300


class Credential(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What `frostline office admit` gives a gateway."""

    gateway: int  # its mote's id
    url: str  # of the office
    token: str
    certificate_sha256: str = ""  # in hex. It is empty only for plain HTTP on loopback


class NotStored(OSError):
    """The office may lack the upload, so the gateway must keep its items. The message says why."""

    last_number: int | None = None  # if the office took it for a replay: the next number must be above this


def read_credential(path: Path) -> Credential:
    try:
        credential = msgspec.toml.decode(path.read_text("utf-8-sig"), type=Credential)
        check_url(credential.url)
        if not (credential.token.isascii() and credential.token.isalnum()):
            raise ValueError("its token is damaged")
        if credential.url.startswith("https") and len(bytes.fromhex(credential.certificate_sha256)) != 32:
            raise ValueError("its certificate_sha256 is damaged")
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}; `frostline office admit` makes a credential") from error
    except (ValueError, msgspec.DecodeError) as error:
        raise UserError(f"{path} is no usable credential ({error}); make another one") from error
    return credential


def check_url(url: str) -> None:
    """Raise `ValueError` unless the address is one to which a token may safely be sent."""
    parts = urlsplit(url)
    is_plain_text = url.isascii() and url.isprintable() and " " not in url
    if not (is_plain_text and url.startswith(("http://", "https://")) and parts.hostname) or parts.port == 0:
        raise ValueError(f"{url!r} is no address such as https://office.example.org:8443")
    if parts.scheme == "http" and not is_loopback(parts.hostname):
        raise ValueError("plain HTTP is for loopback only, so the address must begin with https://")


def proof_of(own_key: bytes, token: str) -> str:
    return mac(own_key, b"gateway", token.encode(), 8).hex()


def is_loopback(host: str) -> bool:
    with suppress(ValueError):
        return ipaddress.ip_address(host).is_loopback
    return host == "localhost"


class Client:
    """Sends uploads one at a time. It keeps its connection open, since a handshake costs bytes.

    `own_key` is that of the gateway's mote.
    """

    def __init__(
        self, credential: Credential, timeout_s: float = _TIMEOUT_S, own_key: bytes | None = None
    ) -> None:
        self._credential = credential
        self._proof = own_key and proof_of(own_key, credential.token)
        self._rate = 0.0  # the most bytes a second that a call has carried since the last failure
        self._url = urlsplit(credential.url)
        self._timeout_s = timeout_s
        self._connection: http.client.HTTPConnection | None = None

    def overhead_bytes(self) -> int:
        """The bytes of HTTP and TLS that the next `send` takes, both ways, for an upload of up to 16 KB."""
        self._close_if_hung_up()
        return REQUEST_BYTES + len(self._credential.url) + HANDSHAKE_BYTES * (self._connection is None)

    def most_bytes(self) -> float:
        """The longest upload that the uplink has been seen to carry in a few minutes."""
        return self._rate * _UPLOAD_S or inf

    def send(self, upload: bytes) -> None:
        """Make one attempt. Return once the office has the upload on its disk, or raise `NotStored`."""
        size, began_s = self.overhead_bytes() + len(upload), time.monotonic()
        wait_s = self._timeout_s + size / max(self._rate / _SLOWS_BY, _RATE_MIN)
        try:
            self._connection = self._connection or self._connect(wait_s)
            self._connection.sock.settimeout(wait_s)
            response = self._post(self._connection, upload)
            reason = response.read(_REASON_BYTES_MAX).decode("ascii", "replace")
        except (OSError, http.client.HTTPException) as error:
            self.close()
            raise NotStored(f"cannot reach the office at {self._credential.url}: {error}") from error
        if response.status != http.client.NO_CONTENT:
            self.close()
            refusal = NotStored(f"the office answered {response.status}: {reason!r}")
            if (last := response.getheader(LAST_NUMBER, "")).isdecimal():
                refusal.last_number = int(last)
            raise refusal
        self._rate = max(self._rate, size / (time.monotonic() - began_s))

    def close(self) -> None:
        if self._connection:
            self._connection.close()
        self._connection, self._rate = None, 0.0

    def _close_if_hung_up(self) -> None:
        """Close the idle connection if the office has closed its end, which makes the socket readable.

        That says nothing against the uplink, so its speed stays known.
        """
        if self._connection and (not (sock := self._connection.sock) or select.select([sock], [], [], 0)[0]):
            self._connection.close()
            self._connection = None

    def _connect(self, wait_s: float) -> http.client.HTTPConnection:
        host, port = self._url.hostname or "", self._url.port
        if self._url.scheme == "http":
            (plain := http.client.HTTPConnection(host, port, wait_s)).connect()
            return plain
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.set_ecdh_curve("prime256v1")  # since a newer OpenSSL's default keys add 2 KB to a handshake
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE  # it is compared whole, below
        connection = http.client.HTTPSConnection(host, port, timeout=wait_s, context=context)
        connection.connect()
        connection.auto_open = 0  # or it could connect again by itself, with no check
        shown = hashlib.sha256(connection.sock.getpeercert(binary_form=True) or b"").digest()
        if shown != bytes.fromhex(self._credential.certificate_sha256):
            connection.close()
            raise OSError("its certificate is not the one in this gateway's credential")
        return connection

    def _post(self, connection: http.client.HTTPConnection, upload: bytes) -> http.client.HTTPResponse:
        connection.putrequest("POST", self._url.path.rstrip("/") + PATH, skip_accept_encoding=True)
        connection.putheader("Authorization", f"Bearer {self._credential.token}")
        if self._proof:
            connection.putheader(PROOF, self._proof)
        connection.putheader("Content-Length", str(len(upload)))
        connection.endheaders()
        with suppress(ConnectionError, ssl.SSLEOFError):  # the office may refuse it before it has read it
            # In pieces, since the timeout is for all of one `send`, and an uplink may be very slow.
            for start in range(0, len(upload), _PIECE_BYTES):
                connection.send(upload[start : start + _PIECE_BYTES])
        return connection.getresponse()
