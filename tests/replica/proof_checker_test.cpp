#include "replica/gather/proof_checker.hpp"

#include <gtest/gtest.h>

#include "site/in_memory.hpp"
#include "world/cluster/tiny_grid.hpp"

namespace meridian::estimator {
namespace {

struct HeldWorker final : node::Worker {
  void submit(std::function<void()> work, std::function<void(Instant)> done) override {
    jobs.emplace_back(std::move(work), std::move(done));
  }
  std::vector<std::pair<std::function<void()>, std::function<void(Instant)>>> jobs;
};

TEST(ProofChecker, ChecksEachFrameOnceWhicheverThreadClaimsItsJob) {
  const auto site = std::make_shared<const site::Site>(site::make_in_memory(world::make_ring(5)));
  const grid::ModelPtr model = site->model_at(0);
  const world::RingStation device(*model, 0, {});
  const auto decoder = std::make_shared<const frames::Decoder>(device.configuration, *model, SlotRate{});
  const Bytes frame = device.frame(1, 1);
  for (const bool has_begun : {false, true}) {
    HeldWorker worker;
    std::multiset<std::uint64_t> refused;
    const auto note = [&](Instant, std::span<const SignedFrame> frames) {
      for (const SignedFrame& one : frames) {
        if (one.refusal) refused.insert(one.fingerprint);
      }
    };
    ProofChecker checker(worker, 1, note);
    checker.set_verifier(std::make_shared<const frames::Verifier>(site, std::nullopt));
    for (const std::uint64_t number : {1, 2, 3})
      ASSERT_TRUE(checker.add(
          {.decoder = decoder, .fingerprint = number, .kept = RecordKeeper().keep({.frame = frame})}));
    checker.dispatch(true);
    ASSERT_EQ(worker.jobs.size(), 1U);
    const auto [work, done] = worker.jobs.front();
    if (has_begun) work();
    note({}, checker.take_a_job_back());
    EXPECT_EQ(refused.size(), has_begun ? 0U : 3U);
    EXPECT_TRUE(checker.take_a_job_back().empty());
    if (!has_begun) work();
    done({});
    EXPECT_EQ(refused, (std::multiset<std::uint64_t>{1, 2, 3}));
  }
}

}  // namespace
}  // namespace meridian::estimator
