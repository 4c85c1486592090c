#pragma once

#include <string>

#include "base/error.hpp"

namespace meridian::testing {

// The text of the Error that `action` throws.
template <class Action>
std::string refusal_of(Action action) {
  try {
    action();
  } catch (const Error& error) {
    return error.what();
  }
  return "no refusal";
}

}  // namespace meridian::testing

#define EXPECT_REFUSED(expression, start)                 \
  EXPECT_EQ(::meridian::testing::refusal_of([&] {         \
              static_cast<void>(expression);              \
            }).substr(0, std::string_view(start).size()), \
            start)
