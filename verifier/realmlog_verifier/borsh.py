"""Borsh encoding, derived from the field annotations of dataclasses."""

from dataclasses import dataclass, fields
from enum import IntEnum
from types import NoneType, UnionType
from typing import Annotated, Any, Union, get_args, get_origin

# The metadata of an `Annotated` integer or byte string is its size in bytes.
U8 = Annotated[int, 1]
U16 = Annotated[int, 2]
U32 = Annotated[int, 4]
U64 = Annotated[int, 8]


@dataclass(frozen=True)
class Prefix:
    """In `Annotated[T | None, Prefix(tag)]`, None has no bytes, and a value follows `tag`."""

    tag: int


class DecodeError(ValueError):
    """The bytes are not the encoding of a value of the expected type."""


def encode_value(schema: Any, value: Any) -> bytes:
    """Encodes `value`. `T | None` is an Option, another union an enum, and a tuple a Vec."""
    origin, arguments = get_origin(schema), get_args(schema)
    if origin is Annotated and isinstance(arguments[1], Prefix):
        return b"" if value is None else bytes([arguments[1].tag]) + encode_struct(value)
    if origin is Annotated:
        return bytes(value.to_bytes(arguments[1], "little") if arguments[0] is int else value)
    if origin is tuple:
        items = (encode_value(arguments[0], item) for item in value)
        return encode_value(U32, len(value)) + b"".join(items)
    if origin in (Union, UnionType):
        if arguments[1:] == (NoneType,):
            return b"\x00" if value is None else b"\x01" + encode_value(arguments[0], value)
        return bytes([arguments.index(type(value))]) + encode_struct(value)
    if issubclass(schema, bool | IntEnum):
        return bytes([value])
    return encode_struct(value)


def encode_struct(value: Any) -> bytes:
    """Encodes the fields of the dataclass instance `value` in order."""
    return b"".join(encode_value(field.type, getattr(value, field.name)) for field in fields(value))


def decode_value(schema: Any, data: bytes) -> Any:
    """Decodes the whole of `data` as one value of type `schema`."""
    reader = _Reader(data)
    value = reader.read_value(schema)
    if reader.offset != len(data):
        raise DecodeError(f"{len(data) - reader.offset} trailing bytes at offset {reader.offset}")
    return value


@dataclass
class _Reader:
    data: bytes
    offset: int = 0

    def read_bytes(self, byte_count: int) -> bytes:
        if self.offset + byte_count > len(self.data):
            raise DecodeError(f"fewer than {byte_count} bytes remain at offset {self.offset}")
        self.offset += byte_count
        return self.data[self.offset - byte_count : self.offset]

    def read_tag(self, variant_count: int) -> int:
        tag = self.read_bytes(1)[0]
        if tag >= variant_count:
            raise DecodeError(f"tag {tag} at offset {self.offset - 1} is not below {variant_count}")
        return tag

    def _read_annotated(self, schema: Any, metadata: int | Prefix) -> Any:
        if not isinstance(metadata, Prefix):
            data = self.read_bytes(metadata)
            return int.from_bytes(data, "little") if schema is int else data
        if not self.data.startswith(bytes([metadata.tag]), self.offset):
            return None
        self.offset += 1
        return self.read_value(get_args(schema)[0])

    def read_value(self, schema: Any) -> Any:
        origin, arguments = get_origin(schema), get_args(schema)
        if origin is Annotated:
            return self._read_annotated(*arguments)
        if origin is tuple:
            return tuple(self.read_value(arguments[0]) for _ in range(self.read_value(U32)))
        if origin in (Union, UnionType):
            if arguments[1:] == (NoneType,):
                return self.read_value(arguments[0]) if self.read_tag(2) else None
            return self.read_value(arguments[self.read_tag(len(arguments))])
        if schema is bool:
            return bool(self.read_tag(2))
        if issubclass(schema, IntEnum):
            return schema(self.read_tag(len(schema)))
        return schema(*(self.read_value(field.type) for field in fields(schema)))
