#pragma once

#include <atomic>
#include <optional>
#include <string>

namespace meridian {

// Which thread runs first where several want a core, from last to first.
//
// The levels above `ordinary` have a lower niceness and short time slices, or are real-time ones.
enum class Precedence {
  // Bulk reads, scrubbing and late corrections: last at the disk, and on idle cores only. But for a twentieth
  // of the time they rank with live work, so they finish on a full machine, and let go of their locks.
  background,
  low,  // HTTP.
  ordinary,
  connecting,  // Handshakes. One that starves times out and is begun again, so its work is wasted.
  solving,     // A replica's solves and signatures, which can fill every core, and so starve their sources.
  forwarding,  // A concentrator, an agent, or a command that passes estimates on.
  saving,      // A store. Behind the concentrators it would starve in a backlog, and resends add to that.
  delivering,  // A replica's or a gateway's own thread, and those that send for it.
  simulating,  // Stands in for machines that have processors of their own.
};

// For a process that shares its machine with a whole trial site; call it before any thread is given a
// precedence. Among dozens of busy processes the fair scheduler often queues a woken thread behind another
// while cores idle, and real-time threads take 8 ms off the age. They are off elsewhere: on machines of their
// own they starve the kernel's network threads and add 2 to 6 ms. See journal/real-time-threads.md. While
// cores are short they are off here too, and all that carry live frames get like shares, so that no role
// starves those that feed it. See journal/overload.md.
void share_machine_with_site();

// Real-time `solving` threads rank with `delivering` ones, as a preempted one holds up its whole team. Where
// cores are short they would then starve their sources, so while this is set they are in their place above.
void let_solving_yield(bool yields);

// Those that the program was started on, which under `taskset` or in a container are not all the machine's.
int usable_cores();

// Both apply to the calling thread, and those that it starts inherit them.
void name_thread(const std::string& name);
// Without the privilege to raise it, it stays as the program began.
void set_precedence(Precedence precedence);
// The calling thread has nothing to do while this count is 0, so the kernel needn't be asked whether it is
// starved. Whoever gives it work raises the count. It must outlast the thread.
void rest_without(const std::atomic<int>& jobs);
// For a thread that it starts to set too, so as to follow later changes.
std::optional<Precedence> own_precedence();

}  // namespace meridian
