// For the program driftwell_with_faults: DRIFTWELL_OTHER_ANSWER=VERSION changes a server's known answer of that physics
// version, as a faulty release or compiler would. The linker puts this in the place of known_answers().
#include <cstdint>
#include <cstdlib>
#include <map>

using Answers = std::map<uint32_t, uint64_t>;

const Answers& true_answers() asm("__real__ZN9driftwell13known_answersEv");
const Answers& other_answers() asm("__wrap__ZN9driftwell13known_answersEv");

const Answers& other_answers() {
  static const Answers kAnswers = [] {
    Answers answers = true_answers();
    if (const char* const version = std::getenv("DRIFTWELL_OTHER_ANSWER")) answers.at(std::atoi(version)) ^= 1;
    return answers;
  }();
  return kAnswers;
}
