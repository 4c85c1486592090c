#include "node/thread_worker.hpp"

namespace meridian::node {

ThreadWorker::ThreadWorker(net::Loop& loop, std::function<Instant()> clock, const std::string& name,
                           int threads, Precedence precedence)
    : loop_(loop), clock_(std::move(clock)) {
  for (int i = 0; i < threads; ++i) {
    threads_.emplace_back([this, name, precedence](const std::stop_token& stop) {
      name_thread(name);
      set_precedence(precedence);
      serve(stop);
    });
  }
}

void ThreadWorker::submit(std::function<void()> work, std::function<void(Instant)> done) {
  submit_with_epilogue(std::move(work), std::move(done), {});
}

void ThreadWorker::submit_with_epilogue(std::function<void()> work, std::function<void(Instant)> done,
                                        std::function<void()> epilogue) {
  {
    const std::scoped_lock lock(mutex_);
    jobs_.push_back({std::move(work), std::move(done), std::move(epilogue)});
  }
  waiting_.notify_one();
}

void ThreadWorker::stop() { threads_.clear(); }

void ThreadWorker::serve(const std::stop_token& stop) {
  const std::stop_callback wake(stop, [this] {
    const std::scoped_lock lock(mutex_);
    waiting_.notify_all();
  });
  while (true) {
    std::unique_lock lock(mutex_);
    waiting_.wait(lock, [&] { return stop.stop_requested() || !jobs_.empty(); });
    if (stop.stop_requested()) return;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    std::exchange(job.work, nullptr)();
    if (job.done)
      loop_.post([this, alive = std::weak_ptr(alive_), done = std::move(job.done)] {
        if (alive.expired()) return;
        done(clock_());
        loop_.flush();
      });
    if (job.epilogue) job.epilogue();
  }
}

}  // namespace meridian::node
