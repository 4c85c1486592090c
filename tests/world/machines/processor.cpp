#include "world/machines/processor.hpp"

#include <utility>

namespace meridian::world {

void Processor::run(Duration work, double weight, std::function<void()> done) {
  catch_up();
  const auto lighter =
      std::ranges::find_if(threads_, [&](const Thread& other) { return other.weight < weight; });
  threads_.insert(lighter, {to_seconds(work), weight, std::move(done)});
  share_out();
}

void Processor::set_cores(double cores) {
  catch_up();
  cores_ = cores;
  share_out();
}

void Processor::catch_up() {
  const double passed_s = to_seconds(scheduler_.now() - std::exchange(updated_, scheduler_.now()));
  for (Thread& thread : threads_) {
    thread.left_s -= passed_s * thread.cores;
    used_s_ += passed_s * thread.cores;
  }
}

// The heaviest come first, so what they can't use goes to the rest.
void Processor::share_out() {
  ++plan_;
  if (threads_.empty()) return;
  double weights = 0;
  for (const Thread& thread : threads_) weights += thread.weight;
  double cores = cores_;
  double next_s = 1;
  for (Thread& thread : threads_) {
    thread.cores = std::min(1.0, cores * thread.weight / weights);
    cores -= thread.cores;
    weights -= thread.weight;
    next_s = std::min(next_s, thread.left_s / thread.cores);
  }
  scheduler_.after(from_seconds(next_s) + 1us, [this, plan = plan_] {
    if (plan != plan_) return;
    catch_up();
    threads_.remove_if([this](const Thread& thread) {
      if (thread.left_s <= 0) scheduler_.after(0us, thread.done);
      return thread.left_s <= 0;
    });
    share_out();
  });
}

}  // namespace meridian::world
