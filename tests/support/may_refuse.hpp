#pragma once

#include "base/error.hpp"

namespace meridian::testing {

// A refusal is a right answer to any input.
template <class Attempt>
void may_refuse(const Attempt& attempt) {
  try {
    attempt();
  } catch (const Error&) {
    return;
  }
}

}  // namespace meridian::testing
