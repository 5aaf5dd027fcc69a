"""Copies a source file with the edits of an imagined next release.

That release speaks one more version of each protocol, and has another field in many messages. Its format adds a field
to RegisterSiteCommand, and an AddedCommand, which its edges submit with each registration. Both change the state hash,
so a log that held one before the activation would halt a node of either release.
"""

import argparse
import re
from pathlib import Path

ADDED_COMMAND = """
struct AddedCommand {
  std::uint64_t value = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.value); }
  static constexpr FormatVersion format_version = next_format_version;
};
"""
# The status shows the value as replica.last_restore_id.
APPLY_FUNCTIONS = """
  void apply_later_command(const AddedCommand& command) {
    restore_buffer_.last_restore_id = command.value;
    ++applied_input_count_;
  }
  void apply_later_command(const RegisterSiteCommand& command) {
    applied_input_count_ += command.added_value;
    apply_command(command);
  }
  void apply_later_command(const auto& command) { apply_command(command); }
"""


def replace_once(text: str, pattern: str, replacement: str) -> str:
    result, count = re.subn(pattern, replacement, text, count=1, flags=re.DOTALL | re.MULTILINE)
    if count == 0:
        raise SystemExit(f"{Path(__file__).name} needs an update, since the file no longer matches {pattern!r}")
    return result


def append_field(text: str, struct_name: str, default: int = 7, field: str = "self.added_value") -> str:
    """A field with a default other than 0 is in every encoding."""
    addition = f"""
  std::uint32_t added_value = {default};
  static void visit_fields(auto& self, auto& visit) {{
    const auto visit_all = [&](auto&&... fields) {{ visit(fields..., {field}); }};
    visit_earlier_fields(self, visit_all);
  }}
"""
    return replace_once(text, rf"^(struct {struct_name} \{{.*?)visit_fields(.*?)^\}};",
                        rf"\1visit_earlier_fields\2{addition}}};")


def raise_protocol_version(text: str) -> str:
    return replace_once(text, r"(_protocol_versions\{\.min = \d+, \.max = \d+)", r"\1 + 1")


def edit_commands(text: str, entry_header: str) -> str:
    version = replace_once(entry_header, r"\A.* tick_entry_version = (\d+);.*", r"\1")
    text = replace_once(text, r"^namespace twinrender \{",
                        rf"\g<0> inline constexpr FormatVersion next_format_version = {version} + 1;")
    text = append_field(text, "RegisterSiteCommand", 0, "Since(next_format_version, self.added_value)")
    return replace_once(text, r"^(using Command =.*?)>;", rf"{ADDED_COMMAND}\1, AddedCommand>;")


def edit_source(path: Path) -> str:
    text = path.read_text()
    struct_names = {"stream_messages.h": ["StreamUpdate", "StreamStatus", "FrameHeader", "SiteUpdate", "StreamEnd"],
                    "handshake_messages.h": ["HandshakeRequest", "SiteStatus", "Admission"],
                    "feed_messages.h": ["FeedRequest", "FeedPong", "FeedUpdate"],
                    "peer_envelope.h": ["PeerEnvelope", "ReplicaReport"],
                    "peer_messages.h": ["PeerMessage", "AppendRequest"],
                    "hello.h": ["Hello"]}
    for struct_name in struct_names.get(path.name, []):
        text = append_field(text, struct_name)
    match path.name:
        case "handshake_messages.h" | "feed_messages.h" | "connection.h":
            return raise_protocol_version(text)
        case "commands.h":
            return edit_commands(text, (path.parents[1] / "logic/tick_entry.h").read_text())
        case "tick_entry.h":
            return replace_once(text, r"( tick_entry_version = )\d+", r"\1next_format_version")
        case "logic_state.h":
            return replace_once(text, r"^  void apply_command\(", rf"{APPLY_FUNCTIONS}\g<0>")
        case "logic_state.cpp":
            return replace_once(text, r"apply_command\(other\)", "apply_later_command(other)")
        case "command_batcher.h":
            return replace_once(text, r"WireWriter\{commands_\}\(command\);", """
    Command later_command = command;
    if (auto* registration = std::get_if<RegisterSiteCommand>(&later_command)) {
      registration->added_value = 1;
      WireWriter{commands_}(Command(AddedCommand{42}));
    }
    WireWriter{commands_}(later_command);""")
    return text


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source_path", type=Path)
    parser.add_argument("output_path", type=Path)
    arguments = parser.parse_args()
    arguments.output_path.parent.mkdir(parents=True, exist_ok=True)
    arguments.output_path.write_text(edit_source(arguments.source_path))


if __name__ == "__main__":
    main()
