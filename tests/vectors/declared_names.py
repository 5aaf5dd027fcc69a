"""Reads the order of fields, alternatives and enum values from the headers, since equal types hide a swap of two."""

import re
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
HEADER_PATTERNS = ("include/twinrender/types.h", "src/protocol/*.h", "src/logic/tick_entry.h",
                   "src/logic/peer_envelope.h", "src/logic/consensus/log_entry.h",
                   "src/logic/consensus/peer_messages.h", "src/runtime/tls/framing.h", "src/runtime/tls/hello.h")


def parse_declared_names(header: str) -> dict[str, list[str]]:
    text = re.sub(r"//.*", "", header)
    names = {}
    for name, body in re.findall(r"^struct (\w+)[^;{]*\{\n(.*?)^\};", text, re.DOTALL | re.MULTILINE):
        if call := re.search(r"\bvisit\((.*?)\);", body, re.DOTALL):
            names[name] = re.findall(r"self\.([\w.]+)", call[1])
    for name, body in re.findall(r"^using (\w+) =\s+std::variant<(.*?)>;", text, re.DOTALL | re.MULTILINE):
        names[name] = re.findall(r"\w+", body)
    for name, body in re.findall(r"^enum class (\w+) : [\w:]+ \{(.*?)\};", text, re.DOTALL | re.MULTILINE):
        names[name] = re.findall(r"\w+(?: = \d+)?", body)
    return names


def read_declared_names() -> dict[str, list[str]]:
    paths = sorted(path for pattern in HEADER_PATTERNS for path in ROOT_DIRECTORY.glob(pattern))
    return parse_declared_names("\n".join(path.read_text() for path in paths))
