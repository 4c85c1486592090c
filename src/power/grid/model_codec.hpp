#pragma once

#include "grid/model.hpp"

namespace meridian::grid {

// Versioned. A sealed model's hash is the SHA-256 of these bytes.
Bytes encode_model(const Model& model);

// It states a range or confirms a zero injection, and so has format 3, which release 0.3 can't read.
bool needs_format_3(const Network& network);

// Checks and seals it. Throws Malformed.
ModelPtr decode_model(ByteView bytes);

}  // namespace meridian::grid
