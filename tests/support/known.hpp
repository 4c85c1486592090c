#pragma once

#include <gtest/gtest.h>

// The test of an open bug is named DISABLED_*, so that only tests/known/test_known_units.py runs it, and
// expects it to fail. Checks after this line show the bug. A failure before it means that the test didn't get
// that far.
#define PROMISE() SCOPED_TRACE("the promise")
