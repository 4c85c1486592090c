#pragma once

#include "node/node.hpp"
#include "wire/frame_audit.hpp"

namespace meridian::store {

std::unique_ptr<node::Node> make_node(node::Host& host, site::SitePtr site);

// Fills in the certificate and the signature. It may block, and throw Error.
using SignVoucher = std::function<void(ByteView statement, wire::Voucher& voucher)>;
// For a store that has no credential on a disk.
std::unique_ptr<node::Node> make_node_signing_by(SignVoucher sign, node::Host& host, site::SitePtr site);

}  // namespace meridian::store
