#pragma once

#include "grid/model.hpp"

namespace meridian::grid {

// Versioned. A sealed model's hash is the SHA-256 of these bytes.
Bytes encode_model(const Model& model);

// Whether it has a range, a confirmed zero injection, equipment or a sum, which are format 3's sections.
bool needs_format_3(const Model& model);
// The model without those.
Bytes encode_older_part(const Model& model);

// Checks and seals it. `added` has any sections that were stored apart. Throws Malformed.
ModelPtr decode_model(ByteView bytes, ByteView added = {});

}  // namespace meridian::grid
