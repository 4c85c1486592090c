#pragma once

#include <memory>

#include "solver/rows.hpp"

namespace meridian::solver {

// Decides which buses a set of rows determines, exactly: no threshold and no rounding. One caller at a time.
// A question costs as much as it differs from the last one, and its answer doesn't depend on that one.
class Observability {
 public:
  // Without the weak rows, a voltage isn't known across a tap changer, and what is by bus here is by node.
  enum class WeakRows : std::uint8_t { count, left_out };

  // Rows outside `subset` count as absent. Empty stands for all.
  explicit Observability(RowsPtr rows, FlagsView subset = {}, WeakRows weak_rows = WeakRows::count);
  ~Observability();

  // `present` goes by row, `branch_open` by branch, and the result by bus. It lasts until the next call.
  const Flags& analyse(FlagsView present, FlagsView branch_open);

  // By row: present, and of use to the observable buses. A row that touches an unobservable bus is of use
  // only in a combination in which all such buses cancel.
  [[nodiscard]] const Flags& useful_rows() const;
  // By bus: unobservable buses such that fixing them lets the useful rows determine all the others.
  [[nodiscard]] const Flags& free_buses() const;
  // By row: zero injections that are never useful while the branches near them are as the model has them.
  [[nodiscard]] const Flags& dormant_rows() const;

 private:
  struct Parts;
  std::shared_ptr<const Parts> original_;  // All that ask about the same rows begin as copies of one.
  std::unique_ptr<Parts> parts_;
};

}  // namespace meridian::solver
