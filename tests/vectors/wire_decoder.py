"""A decoder that follows docs/protocol.md, and shares no code with the product.

A value is a list of its type and its content:
  ["u8" to "u64", "i8" to "i64", "f32", "f64" or "varint", number]
  ["bytes", "fixed_bytes" or "remainder", hexadecimal digits]
  ["list" or "array", element, ...]
  ["optional" or "compact", value]
  ["variant", index, value]
  ["struct", fixed field count, field, ...]
  ["reserved"]
Each function takes such a value as its schema, and returns the one that the bytes hold.
"""

import struct
from typing import Any

Value = list[Any]
NUMBER_FORMATS = {"u8": "B", "u16": "H", "u32": "I", "u64": "Q", "i8": "b", "i16": "h", "i32": "i", "i64": "q",
                  "f32": "f", "f64": "d"}
VARINT, FIXED64, LENGTH_DELIMITED, FIXED32 = 0, 1, 2, 5


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data = data

    def read_bytes(self, size: int) -> bytes:
        if size > len(self.data):
            raise ValueError(f"size={size} exceeds the remaining {len(self.data)} bytes")
        result, self.data = self.data[:size], self.data[size:]
        return result

    def read_varint(self) -> int:
        [byte] = self.read_bytes(1)
        return byte if byte < 128 else byte - 128 + 128 * self.read_varint()

    def read_delimited(self) -> bytes:
        return self.read_bytes(self.read_varint())


def read_variable_integer(reader: Reader, schema: Value) -> Value:
    code = reader.read_varint()
    return [schema[0], (code >> 1) ^ -(code & 1) if schema[0].startswith("i") else code]


def is_integer(schema: Value) -> bool:
    return schema[0] == "varint" or (schema[0] in NUMBER_FORMATS and not schema[0].startswith("f"))


def read_positional(reader: Reader, schema: Value) -> Value:
    kind, *content = schema
    match kind:
        case "varint":
            return read_variable_integer(reader, schema)
        case "compact":
            return [kind, read_variable_integer(reader, content[0])]
        case "bytes":
            return [kind, reader.read_delimited().hex()]
        case "fixed_bytes":
            return [kind, reader.read_bytes(len(content[0]) // 2).hex()]
        case "remainder":
            return [kind, reader.read_bytes(len(reader.data)).hex()]
        case "list" | "array":
            count = reader.read_varint() if kind == "list" else len(content)
            return [kind, *(read_positional(reader, content[0]) for _ in range(count))]
        case "optional":
            return [kind, read_positional(reader, content[0]) if reader.read_varint() else None]
        case "variant":
            return [kind, reader.read_bytes(1)[0], read_positional(reader, content[1])]
        case "struct":
            return [kind, content[0], *(read_positional(reader, field) for field in content[1:])]
    number_format = "<" + NUMBER_FORMATS[kind]
    return [kind, *struct.unpack(number_format, reader.read_bytes(struct.calcsize(number_format)))]


def split_fields(reader: Reader) -> dict[int, list[tuple[int, bytes]]]:
    """Returns the wire type and the bytes of each occurrence of each field number."""
    fields: dict[int, list[tuple[int, bytes]]] = {}
    while reader.data and reader.data[0] != 0:
        number, wire_type = divmod(reader.read_varint(), 8)
        data = reader.data
        if wire_type == VARINT:
            reader.read_varint()
            data = data[:len(data) - len(reader.data)]
        elif wire_type == LENGTH_DELIMITED:
            data = reader.read_delimited()
        else:
            data = reader.read_bytes({FIXED64: 8, FIXED32: 4}[wire_type])
        fields.setdefault(number, []).append((wire_type, data))
    return fields


def decode_field(occurrences: list[tuple[int, bytes]], schema: Value) -> Value:
    kind, *content = schema
    if kind == "reserved":
        return schema
    if kind in ("optional", "compact"):
        return [kind, decode_field(occurrences, content[0])]
    if kind == "list" and not is_integer(content[0]):
        return [kind, *(decode_field([occurrence], content[0]) for occurrence in occurrences)]
    if not occurrences:
        return [kind, None]
    [(wire_type, data)] = occurrences
    if wire_type != (VARINT if is_integer(schema) else {"f32": FIXED32, "f64": FIXED64}.get(kind, LENGTH_DELIMITED)):
        raise ValueError(f"a field of type {kind} has wire_type={wire_type}")
    reader = Reader(data)
    match kind:
        case "bytes" | "fixed_bytes":
            return [kind, data.hex()]
        case "list" | "array":
            elements = []
            while reader.data:
                elements.append(read_variable_integer(reader, content[0]))
            return [kind, *elements]
        case "struct" | "variant":
            return read_tagged(reader, schema)
    return read_variable_integer(reader, schema) if is_integer(schema) else read_positional(reader, schema)


def read_tagged(reader: Reader, schema: Value) -> Value:
    if schema[0] == "variant":
        return ["variant", reader.read_bytes(1)[0], read_tagged(reader, schema[2])]
    _, fixed_count, *field_schemas = schema
    values = [read_positional(reader, field) for field in field_schemas[:fixed_count]]
    fields = split_fields(reader)
    for index in range(fixed_count, len(field_schemas)):
        values.append(decode_field(fields.get(index + 1, []), field_schemas[index]))
    return ["struct", fixed_count, *values]


def decode_message(data: bytes, encoding: str, schema: Value) -> Value:
    reader = Reader(data)
    if encoding == "positional":
        value = read_positional(reader, schema)
    else:
        value = read_tagged(Reader(reader.read_delimited()) if encoding == "delimited" else reader, schema)
    if reader.data:
        raise ValueError(f"{len(reader.data)} bytes follow the message")
    return value
