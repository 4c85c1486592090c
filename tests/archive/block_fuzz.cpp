// Any bytes, as a block's content, come back exactly; and any bytes, as an encoded block or as columns, are
// read or refused.

#include "archive/block_codec.hpp"
#include "archive/column_codec.hpp"

using namespace meridian;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size < 4) return 0;
  const ByteView input(data + 4, size - 4);
  archive::Block block({1, data[0] % 8 == 0 ? archive::estimate_streams : 1});
  const std::size_t width = data[1] + 1;
  for (std::size_t at = 0; at < input.size(); at += width) {
    const ByteView row = input.subspan(at, std::min(width, input.size() - at));
    const std::size_t proof_size = std::min<std::size_t>(data[0] / 32, row.size());
    block.insert({archive::window_slots + static_cast<Slot>(at / width) % archive::window_slots, 0,
                  row.subspan(proof_size), row.first(proof_size), row[0], row.back()});
  }
  Bytes encoded = archive::encode_block(block);
  MERIDIAN_CHECK(archive::decode_block(encoded).fingerprint() == block.fingerprint());

  const auto attempt = [](const auto& read) {
    try {
      read();
    } catch (const Malformed&) {
      return;
    }
  };
  encoded[data[2] % encoded.size()] ^= data[3];
  attempt([&] { archive::decode_block(encoded); });
  attempt([&] { archive::decode_block(input); });
  std::vector<std::int32_t> column(data[1]);
  attempt([&] { archive::ColumnReader(input, input).read(column); });
  return 0;
}
