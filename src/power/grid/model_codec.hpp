#pragma once

#include "grid/model.hpp"

namespace meridian::grid {

// Versioned. A sealed model's hash is the SHA-256 of these bytes.
Bytes encode_model(const Model& model);

// It has a range, a confirmed zero injection, equipment or a sum, and so format 3, which release 0.3 can't
// read.
bool needs_format_3(const Model& model);

// What release 0.3 can read of a model, and format 3's sections, if it has any.
struct SplitModel {
  Bytes older, added;
};
SplitModel split_model(const Model& model);

// Checks and seals it. `added` is that of a SplitModel. Throws Malformed.
ModelPtr decode_model(ByteView bytes, ByteView added = {});

}  // namespace meridian::grid
