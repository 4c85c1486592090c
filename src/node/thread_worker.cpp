#include "node/thread_worker.hpp"

namespace meridian::node {

ThreadWorker::ThreadWorker(net::Loop& loop, std::function<Instant()> clock, const std::string& name,
                           int threads, Priority priority)
    : loop_(loop), clock_(std::move(clock)) {
  constexpr int background_niceness = 10;
  std::optional<int> niceness;
  if (priority == Priority::background) niceness = background_niceness;
  for (int i = 0; i < threads; ++i) {
    threads_.emplace_back([this, name, niceness](const std::stop_token& stop) {
      net::describe_thread(name, niceness);
      serve(stop);
    });
  }
}

void ThreadWorker::submit(std::function<void()> work, std::function<void(Instant)> done) {
  {
    const std::scoped_lock lock(mutex_);
    jobs_.push_back({std::move(work), std::move(done)});
  }
  waiting_.notify_one();
}

void ThreadWorker::stop() { threads_.clear(); }

void ThreadWorker::serve(const std::stop_token& stop) {
  while (true) {
    std::unique_lock lock(mutex_);
    waiting_.wait(lock, stop, [this] { return !jobs_.empty(); });
    if (stop.stop_requested()) return;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    std::exchange(job.work, nullptr)();
    if (job.done)
      loop_.post([this, done = std::move(job.done)] {
        done(clock_());
        loop_.flush();
      });
  }
}

}  // namespace meridian::node
