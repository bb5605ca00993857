"""Encodes and signs ledger transactions as docs/protocol.md specifies."""
import hashlib
import os
from collections.abc import Sequence

Point = tuple[int, int, int, int]

BECH32_ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
FIELD_PRIME, GROUP_ORDER = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, FIELD_PRIME) % FIELD_PRIME
BASE_X, BASE_Y = 15112221349535400772501151409588531511454012693041857206046113283949847762202, 4 * pow(5, -1, FIELD_PRIME) % FIELD_PRIME


def add_points(first: Point, second: Point) -> Point:
    """Adds two Ed25519 points in extended coordinates (RFC 8032, section 5.1.4)."""
    a, b = (first[1] - first[0]) * (second[1] - second[0]), (first[1] + first[0]) * (second[1] + second[0])
    c, d = 2 * first[3] * second[3] * CURVE_D % FIELD_PRIME, 2 * first[2] * second[2]
    e, f, g, h = (b - a) % FIELD_PRIME, (d - c) % FIELD_PRIME, (d + c) % FIELD_PRIME, (b + a) % FIELD_PRIME
    return e * f % FIELD_PRIME, g * h % FIELD_PRIME, f * g % FIELD_PRIME, e * h % FIELD_PRIME


BASE_POWERS: list[Point] = [(BASE_X, BASE_Y, 1, BASE_X * BASE_Y % FIELD_PRIME)]
for _ in range(255):
    BASE_POWERS.append(add_points(BASE_POWERS[-1], BASE_POWERS[-1]))


def multiply_base_point(scalar: int) -> bytes:
    """Returns the encoding of scalar times the base point."""
    point = (0, 1, 1, 0)
    for bit_index, power in enumerate(BASE_POWERS):
        if scalar >> bit_index & 1:
            point = add_points(point, power)
    inverse = pow(point[2], -1, FIELD_PRIME)
    return (point[1] * inverse % FIELD_PRIME | (point[0] * inverse % FIELD_PRIME & 1) << 255).to_bytes(32, "little")


def hash_to_scalar(content: bytes) -> int:
    return int.from_bytes(hashlib.sha512(content).digest(), "little") % GROUP_ORDER


def encode_uint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_uint(value >> 7)


def encode_bytes(value: bytes | str) -> bytes:
    content = value.encode() if isinstance(value, str) else value
    return encode_uint(len(content)) + content


def compute_digest(kind: str, chain_id: str, content: bytes) -> bytes:
    return hashlib.sha256(encode_bytes(kind) + encode_bytes(chain_id) + encode_bytes(content)).digest()


def format_address(address: bytes) -> str:
    """Returns the Bech32 form of a 20-byte address."""
    groups = [int.from_bytes(address, "big") >> shift & 31 for shift in range(155, -1, -5)]
    checksum = 1
    for value in [byte >> 5 for byte in b"kal"] + [0] + [byte & 31 for byte in b"kal"] + groups + [0] * 6:
        high_bits, checksum = checksum >> 25, (checksum & 0x1FFFFFF) << 5 ^ value
        for bit_index, generator in enumerate([0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3]):
            checksum ^= generator * (high_bits >> bit_index & 1)
    groups += [(checksum ^ 1) >> shift & 31 for shift in range(25, -1, -5)]
    return "kal1" + "".join(BECH32_ALPHABET[group] for group in groups)


def decode_address(text: str) -> bytes:
    value = 0
    for character in text[4:-6]:
        value = value << 5 | BECH32_ALPHABET.index(character)
    return value.to_bytes(20, "big")


def encode_transfer(recipient: bytes, base_units: int, memo: str = "") -> bytes:
    return b"\1" + recipient + encode_bytes("COIN") + encode_uint(base_units) + encode_bytes(memo)


def encode_exchange_operation(kind: int, fields: bytes) -> bytes:
    return b"\2" + encode_bytes(bytes([1, kind]) + fields)


def encode_order_fields(order_id: int, market: int, side: int, price: int, quantity: int, time_in_force: int = 0) -> bytes:
    """Encodes a limit order without an expiry. The default time_in_force is good till cancelled."""
    return encode_uint(order_id) + bytes([market, side, 0, time_in_force]) + encode_uint(price) + encode_uint(quantity) + b"\0"


def encode_submission(*transactions: bytes) -> bytes:
    """Returns the request body of the ledger's POST /v1/transactions."""
    return b"\1" + b"".join(map(encode_bytes, transactions))


class Key:
    """An Ed25519 key and its address. The default seed is random."""

    def __init__(self, seed: bytes | None = None) -> None:
        expanded = hashlib.sha512(seed or os.urandom(32)).digest()
        self.scalar, self.nonce_prefix = int.from_bytes(expanded[:32], "little") & (2**254 - 8) | 2**254, expanded[32:]
        self.public_key = multiply_base_point(self.scalar)
        self.address_bytes = compute_digest("ledger/address", "", self.public_key)[:20]
        self.address = format_address(self.address_bytes)

    def sign_transaction(self, chain_id: str, lane: int, sequence: int, operations: Sequence[bytes]) -> tuple[str, bytes]:
        """Returns the transaction id in hexadecimal and the signed transaction."""
        body = self.address_bytes + bytes([lane]) + encode_uint(sequence) + b"\0\0\0" + encode_uint(len(operations)) + b"".join(operations)
        digest = compute_digest("ledger/transaction", chain_id, body)
        nonce = hash_to_scalar(self.nonce_prefix + digest)
        commitment = multiply_base_point(nonce)
        response = (nonce + hash_to_scalar(commitment + self.public_key + digest) * self.scalar) % GROUP_ORDER
        return digest.hex(), b"\1" + encode_bytes(chain_id) + body + b"\1" + self.public_key + commitment + response.to_bytes(32, "little")
