#include "protocol/wire.h"

#include <gtest/gtest.h>

#include "hex.h"

namespace twinrender {
namespace {

struct Message {
  std::uint16_t number = 0;
  bool flag = false;
  Duration duration{};
  std::array<std::uint8_t, 2> fixed{};
  std::string text;
  std::vector<std::int16_t> numbers;
  std::optional<std::uint8_t> present;
  std::optional<std::uint8_t> absent;
  std::variant<std::uint8_t, float> choice;

  bool operator==(const Message&) const = default;
  static void visit_fields(auto& self, auto& visit) {
    visit(self.number, self.flag, self.duration, self.fixed, self.text, self.numbers, self.present, self.absent,
          self.choice);
  }
};

Message create_message() {
  return {0x0102, true, 3ns, {4, 5}, "ab", {-1}, 6, std::nullopt, 1.0F};
}

TEST(Wire, encoding_matches_vector_and_decodes) {
  const Bytes encoded = encode_message(create_message());
  EXPECT_EQ(format_hex(encoded), "0201010300000000000000040502616201ffff010600010000803f");
  EXPECT_EQ(decode_message<Message>(encoded), create_message());
}

TEST(Wire, encoding_is_independent_of_the_preceding_field_count) {
  std::vector<std::optional<std::uint64_t>> fields;
  for (std::size_t count = 0; count < 300; ++count) {
    fields.assign(count, std::nullopt);
    fields.emplace_back(0x0807'0605'0403'0201);
    Bytes encoded;
    WireWriter{encoded}(fields, create_message());
    ASSERT_EQ(format_hex(encoded), format_hex(encode_message(Varint{count + 1})) + std::string(2 * count, '0') +
                                       "010102030405060708" + format_hex(encode_message(create_message())));
  }
}

TEST(Wire, truncation_is_rejected_and_trailing_bytes_are_ignored) {
  Bytes encoded = encode_message(create_message());
  for (std::size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(decode_message<Message>(ByteView(encoded).first(size))) << "size=" << size;
  }
  encoded.push_back(0xFF);
  EXPECT_EQ(decode_message<Message>(encoded), create_message());
}

TEST(Wire, length_is_leb128_and_view_points_into_input) {
  const Bytes encoded = encode_message(Bytes(300));
  EXPECT_EQ(format_hex(ByteView(encoded).first(2)), "ac02");
  EXPECT_EQ(decode_message<ByteView>(encoded).value().data(), &encoded[2]);
}

TEST(Wire, impossible_length_and_unknown_alternative_are_rejected) {
  EXPECT_FALSE(decode_message<std::vector<std::string>>(Bytes{0xFF, 0xFF, 0xFF, 0xFF, 0x0F, 0}));
  EXPECT_FALSE(decode_message<Bytes>(Bytes{0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0}));
  EXPECT_FALSE((decode_message<std::variant<std::uint8_t, float>>(Bytes{2, 0, 0, 0, 0})));
}

}  // namespace
}  // namespace twinrender
