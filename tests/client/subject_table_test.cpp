#include "client/subject_table.hpp"

#include <gtest/gtest.h>

namespace meridian::client {
namespace {

TEST(SubjectTable, KeepsAValueForEachSubjectAndIndexAsItGrows) {
  using estimation::Subject;
  std::vector<estimation::Finding> findings{{Subject::concentrator, -1}};
  for (std::int32_t index = 0; index < 30'000; index += 7) {
    for (const Subject subject : {Subject::station, Subject::channel}) findings.push_back({subject, index});
  }
  SubjectTable<std::size_t> table;
  const std::vector<std::size_t*> values = table.of(findings);
  for (std::size_t i = 0; i < values.size(); ++i) *values[i] += i + 1;
  for (std::size_t i = 0; i < values.size(); ++i)
    ASSERT_EQ(table.at(findings[i].subject, findings[i].index), i + 1);
  EXPECT_EQ(table.at(Subject::channel, 1), 0);
}

}  // namespace
}  // namespace meridian::client
