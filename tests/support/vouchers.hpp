#pragma once

// Signatures for simulated stores. Real ones vary in length, so a seed would no longer repeat its run.

#include "wire/frame_audit.hpp"

namespace meridian::testing {

inline void sign_as_store(NodeId store, ByteView statement, wire::Voucher& voucher) {
  voucher.certificate = encode(store);
  Bytes text = voucher.certificate;
  Writer(text).raw(statement);
  voucher.signature = encode(sha256(text));
}

inline auto signing_as_store(NodeId store) { return std::bind_front(sign_as_store, store); }

inline std::optional<std::string> simulated_store_that_signed(ByteView statement,
                                                              const wire::Voucher& voucher) {
  if (voucher.certificate.size() != sizeof(NodeId)) return std::nullopt;
  const auto store = decode<NodeId>(voucher.certificate);
  wire::Voucher genuine;
  sign_as_store(store, statement, genuine);
  return genuine.signature == voucher.signature ? std::optional(std::to_string(store)) : std::nullopt;
}

}  // namespace meridian::testing
