#pragma once

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

#include "base/precedence.hpp"

namespace meridian::archive {

// Calls `work(index, thread)` for every index below `count`, on up to `threads` threads that are numbered
// from 0, this one among them. Passes on an exception.
template <class Work>
void for_each_index(std::size_t count, int threads, const Work& work) {
  std::atomic<std::size_t> next{0};
  const auto run = [&](int thread) {
    for (std::size_t index = next++; index < count; index = next++) work(index, thread);
  };
  std::vector<std::future<void>> helpers;
  for (int thread = 1; thread < threads && std::cmp_less(thread, count); ++thread) {
    helpers.push_back(std::async(std::launch::async, [&run, thread, precedence = own_precedence()] {
      if (precedence) set_precedence(*precedence);
      run(thread);
    }));
  }
  run(0);
  for (auto& helper : helpers) helper.get();
}

}  // namespace meridian::archive
