#include "rig/judge.hpp"

#include "net/loop.hpp"

namespace meridian::bench {
namespace {

constexpr Duration grading_delay = 500ms;
constexpr std::size_t waiting_max = 2000;
constexpr std::size_t buses_per_thread = 4000;  // In a storm, a grade takes over 1 ms for 1,000 buses.

// Nothing if the site lacks the answer's model.
std::optional<Recomputer> recomputer_for(const site::SitePtr& site, Slot slot, const Answer& answer,
                                         site::Search search) {
  const grid::ModelPtr named = site->find_model(answer.model_hash, slot, {}, search);
  if (!named) return std::nullopt;
  return Recomputer(*named, [site](std::string_view name) { return site->find_node(name)->id; });
}

}  // namespace

Judge::Judge(simulation::WorldPtr world, const site::Site& site, const Ledger* ledger, ClaimsWriter* claims,
             int judges)
    : world_(std::move(world)), site_(std::make_shared<const site::Site>(site)), claims_(claims) {
  const Duration wait = site.settings.wait;
  const std::size_t count = world_->model().network.buses.size() / buses_per_thread / judges + 1;
  while (threads_.size() < count) threads_.emplace_back([=, this] { work(wait, ledger); });
}

Judge::~Judge() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  lock.unlock();
  changed_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void Judge::set_world(simulation::WorldPtr world) {
  const std::scoped_lock lock(mutex_);
  world_ = std::move(world);
}

void Judge::set_site(site::SitePtr site) {
  const std::scoped_lock lock(mutex_);
  site_ = std::move(site);
}

void Judge::submit(const client::Estimate& estimate) {
  client::Estimate copy = estimate;
  const std::scoped_lock lock(mutex_);
  if (waiting_.size() < waiting_max) waiting_.push_back(std::move(copy));
}

void Judge::submit_sample(const client::Estimate& estimate) {
  client::Estimate copy = estimate;
  const std::scoped_lock lock(mutex_);
  if (samples_.size() < waiting_max) samples_.emplace(estimate.slot, std::move(copy));
}

std::map<Slot, Grade> Judge::grades(Slot from, Slot until) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] {
    return (waiting_.empty() || waiting_.front().slot >= until) &&
           (in_hand_.empty() || *in_hand_.begin() >= until);
  });
  for (const auto& [slot, answer] : std::exchange(put_off_, {})) {
    const std::optional<Recomputer> recomputer = recomputer_for(site_, slot, answer, site::Search::thorough);
    if (!recomputer) {
      throw Error("the estimate of {} names a model that the site never had",
                  format_time(world_->rate().time_of(slot)));
    }
    recomputer->check(*world_, slot, answer, grades_[slot]);
  }
  return {grades_.lower_bound(from), grades_.lower_bound(until)};
}

void Judge::compare(const client::Estimate& sample, const client::Estimate& whole,
                    const grid::Topology& topology) {
  std::vector<std::int32_t> rows;
  for (const std::int32_t number : *sample.bus_numbers)
    rows.push_back(std::max(topology.find_bus(number), 0));
  ++samples_compared_;
  if (encode(whole.buses.take(rows)) != encode(sample.buses)) ++samples_differing_;
}

void Judge::work(Duration wait, const Ledger* ledger) {
  name_thread("judge");
  set_precedence(Precedence::low);
  std::unique_lock lock(mutex_);
  const simulation::WorldPtr first_world = world_;
  lock.unlock();
  const grid::Model& model = first_world->model();
  const grid::Topology topology(model.network);
  Grader grader(model, wait, ledger);
  std::optional<Recomputer> recomputer;
  Digest recomputers_model{};
  for (lock.lock(); !stopping_;) {
    if (waiting_.empty() || wall_clock() < waiting_.front().time + grading_delay) {
      changed_.wait_for(lock, 50ms);
      continue;
    }
    const client::Estimate estimate = std::move(waiting_.front());
    waiting_.pop_front();
    in_hand_.insert(estimate.slot);
    const simulation::WorldPtr world = world_;
    const site::SitePtr site = site_;
    std::vector<client::Estimate> samples;
    while (!samples_.empty() && samples_.begin()->first <= estimate.slot) {
      samples.push_back(std::move(samples_.extract(samples_.begin()).mapped()));
    }
    lock.unlock();
    const Answer answer(estimate, model);
    Grade grade = grader.grade(*world, estimate.slot, answer);
    // The odd slot makes the samples fall to each replica in turn.
    const bool is_sampled = estimate.slot % (world->rate().slots_in(2s) + 1) == 0;
    if (is_sampled) {
      if (std::exchange(recomputers_model, estimate.model) != estimate.model || !recomputer)
        recomputer = recomputer_for(site, estimate.slot, answer, site::Search::quick);
      if (recomputer) recomputer->check(*world, estimate.slot, answer, grade);
    }
    if (claims_ != nullptr) claims_->write(estimate);
    for (const client::Estimate& sample : samples) {
      if (sample.slot == estimate.slot) compare(sample, estimate, topology);
    }
    lock.lock();
    grades_[estimate.slot] = grade;
    if (is_sampled && !recomputer) put_off_.emplace(estimate.slot, answer);
    in_hand_.erase(estimate.slot);
    changed_.notify_all();
  }
}

}  // namespace meridian::bench
