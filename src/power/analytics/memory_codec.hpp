#pragma once

// Stores what the detectors remember. It is base/codec.hpp's encoding, with maps, sets, pairs and whole
// events.

#include <ranges>

#include "analytics/event.hpp"

namespace meridian::analytics {

template <class T>
concept Collection = std::ranges::range<T> && !std::is_same_v<T, std::string>;

template <class T>
void remember(Writer& out, const T& value) {
  if constexpr (std::is_same_v<T, Event>) {
    out(value, value.progress, value.addenda, value.caveats, value.names);
  } else if constexpr (Record<T>) {
    std::apply([&](const auto&... fields) { (remember(out, fields), ...); }, value.fields());
  } else if constexpr (Collection<T>) {
    out(static_cast<std::uint32_t>(value.size()));
    for (const auto& one : value) remember(out, one);
  } else if constexpr (requires { value.has_value(); }) {
    out(value.has_value());
    if (value) remember(out, *value);
  } else if constexpr (requires { value.second; }) {
    remember(out, value.first);
    remember(out, value.second);
  } else {
    out(value);
  }
}

// Into a value that is as new. Throws Malformed.
template <class T>
void recall(Reader& in, T& value) {
  if constexpr (std::is_same_v<T, Event>) {
    in(value, value.progress, value.addenda, value.caveats, value.names);
  } else if constexpr (Record<T>) {
    std::apply([&](auto&... fields) { (recall(in, fields), ...); }, value.fields());
  } else if constexpr (Collection<T>) {
    for (auto count = in.read<std::uint32_t>(); count > 0; --count) {
      if constexpr (requires { typename T::mapped_type; }) {
        recall(in, value[in.read<typename T::key_type>()]);
      } else {
        typename T::value_type one{};
        recall(in, one);
        value.insert(value.end(), std::move(one));
      }
    }
  } else if constexpr (requires { value.has_value(); }) {
    if (in.read<bool>()) recall(in, value.emplace(typename T::value_type{}));
  } else if constexpr (requires { value.second; }) {
    recall(in, value.first);
    recall(in, value.second);
  } else {
    in(value);
  }
}

}  // namespace meridian::analytics
