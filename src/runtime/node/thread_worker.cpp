#include "node/thread_worker.hpp"

#include <unistd.h>

namespace meridian::node {

ThreadWorker::ThreadWorker(net::Loop& loop, std::function<Instant()> clock, const std::string& name,
                           int threads, Precedence precedence)
    : loop_(loop), clock_(std::move(clock)) {
  sem_init(&waiting_, 0, 0);
  for (int i = 0; i < threads; ++i) {
    threads_.emplace_back([this, name, precedence] {
      name_thread(name);
      set_precedence(precedence);
      rest_without(unfinished_);
      serve();
    });
  }
}

ThreadWorker::~ThreadWorker() {
  stop();
  sem_destroy(&waiting_);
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
  wake_a_thread();
}

void ThreadWorker::wake_a_thread() {
  ++unfinished_;
  sem_post(&waiting_);
}

void ThreadWorker::stop() {
  stopping_ = true;
  for (std::size_t i = 0; i < threads_.size(); ++i) wake_a_thread();
  threads_.clear();
}

void ThreadWorker::serve() {
  for (;; --unfinished_) {
    TEMP_FAILURE_RETRY(sem_wait(&waiting_));
    if (stopping_) return;
    std::unique_lock lock(mutex_);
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
