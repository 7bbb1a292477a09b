// Marks the condition of a unit test in tests/known_issues that an open bug breaks, as known_issue.py does for the
// system tests. The test fails if the condition holds.
#pragma once

#include <gtest/gtest.h>

#define EXPECT_KNOWN_ISSUE(name, condition)                                      \
  EXPECT_FALSE(condition) << "The bug of journal/bugs/open/" name                \
                             ".md did not show. If it is fixed, move this test " \
                             "beside its code."
