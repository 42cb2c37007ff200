"""The office's certificate, and the gateways that may call it. They are in the folder `office` of a survey.

The office keeps only a digest of each gateway's token, so a copy of that list lets nobody in.
"""

import fcntl
import hashlib
import os
import secrets
import ssl
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from pathlib import Path

import msgspec

from frostline.atomic_write import atomic_writes, require_replaceable, sole_writer, sync
from frostline.errors import UserError, writing
from frostline.gateway.client import Credential, check_url

FOLDER = "office"
_CERTIFICATE = "certificate.pem"  # with its private key
_ADMITTED = "gateways.json"
_HEADING = b"# A gateway's credential for the office. Keep it secret.\n"


class Gatekeeper:
    """Admits gateways, and recognises each by its token. A change to the list takes effect at once."""

    def __init__(self, home: Path) -> None:
        self._home = home

    def admitted(self) -> dict[int, str]:
        """The digest of each gateway's token."""
        path = self._home / FOLDER / _ADMITTED
        try:
            return msgspec.json.decode(path.read_bytes(), type=dict[int, str])
        except FileNotFoundError:
            return {}
        except msgspec.DecodeError as error:
            raise UserError(
                f"{path} is damaged ({error}); restore it, or delete it and admit anew"
            ) from error

    def gateway_of(self, token: str) -> int | None:
        digest = _digest_of(token)
        return next((mote for mote, known in self.admitted().items() if known == digest), None)

    def admit(self, gateway: int, url: str, out: Path) -> None:
        """Write a new credential to `out`. Any earlier one of that gateway ceases to work."""
        try:
            check_url(url)
        except ValueError as error:
            raise UserError(f"--url: {error}") from error
        require_replaceable(out, _HEADING)
        shown = self._certificate_sha256() if url.startswith("https") else ""
        credential = Credential(gateway, url, secrets.token_hex(16), shown)
        with sole_writer(self._home / FOLDER):
            admitted = self.admitted() | {gateway: _digest_of(credential.token)}
            _write_secrets(
                {
                    self._home / FOLDER / _ADMITTED: msgspec.json.encode(admitted),
                    out: _HEADING + msgspec.toml.encode(credential),
                }
            )

    def withdraw(self, gateway: int) -> None:
        with sole_writer(self._home / FOLDER):
            if (admitted := self.admitted()).pop(gateway, None) is None:
                known = ", ".join(map(str, sorted(admitted))) or "none"
                raise UserError(f"mote {gateway} is no admitted gateway; those are: {known}")
            _write_secrets({self._home / FOLDER / _ADMITTED: msgspec.json.encode(admitted)})

    def tls_context(self) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.minimum_version, context.num_tickets = ssl.TLSVersion.TLSv1_3, 0  # tickets cost bytes
        try:
            context.load_cert_chain(path := self._certificate())
        except ssl.SSLError as error:
            raise _damaged_certificate(path) from error
        return context

    def _certificate_sha256(self) -> str:
        from cryptography import x509
        from cryptography.hazmat.primitives.hashes import SHA256

        try:
            shown = x509.load_pem_x509_certificate((path := self._certificate()).read_bytes())
        except ValueError as error:
            raise _damaged_certificate(path) from error
        return shown.fingerprint(SHA256()).hex()

    def _certificate(self) -> Path:
        """The file of the office's certificate, which is made at its first use."""
        if not (path := self._home / FOLDER / _CERTIFICATE).exists():
            with sole_writer(path.parent):
                _write_secrets({} if path.exists() else {path: _new_certificate()})
        return path


@contextmanager
def sole_office(home: Path) -> Iterator[None]:
    """Hold a lock that lets only one office run for this survey.

    Two offices would each publish everything, and overwrite each other's memory.
    """
    (home / FOLDER).mkdir(exist_ok=True)
    with (home / FOLDER / "running").open("a") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise UserError(f"an office is running for {home} already; stop that one first") from error
        yield


def _new_certificate() -> bytes:
    """A small self-signed certificate and its private key, in PEM.

    It never expires, since nobody may visit a gateway for years.
    """
    from cryptography import x509
    from cryptography.hazmat.primitives import hashes, serialization
    from cryptography.hazmat.primitives.asymmetric import ec

    key, pem = ec.generate_private_key(ec.SECP256R1()), serialization.Encoding.PEM
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "frostline office")])
    since, for_ever = datetime(2000, 1, 1, tzinfo=UTC), datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC)
    unsigned = x509.CertificateBuilder(
        name, name, key.public_key(), x509.random_serial_number(), since, for_ever
    )
    private = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    return unsigned.sign(key, hashes.SHA256()).public_bytes(pem) + private


def _damaged_certificate(path: Path) -> UserError:
    return UserError(f"{path} is damaged; restore it, or delete it and admit every gateway anew")


def _digest_of(token: str) -> str:
    return hashlib.sha256(token.encode()).hexdigest()


def _write_secrets(contents: dict[Path, bytes]) -> None:
    """Write files that only their owner may read. None replaces an old file until all are on the disk."""
    with atomic_writes() as draft:
        for path, content in contents.items():
            with writing(path):
                draft(path).unlink(missing_ok=True)
                with os.fdopen(
                    os.open(draft(path), os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb"
                ) as file:
                    file.write(content)
                sync(draft(path))
    for path in contents:
        sync(path.parent)
