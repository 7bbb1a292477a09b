/* A model of src/cluster/consensus/history_tails.h: answers to a poll leave out the tails that equal the asker's.
 *
 * The claim is that the round with which a campaign ends teaches the asker just what whole answers would have. The
 * search covers one run, every history of up to two steps with two digests each, all history epochs, and both shapes of
 * the tree in which three answers can be merged. The asker is any of the three. */

#ifndef BUG
#define BUG none
#endif
mtype = { none, contested_tail_not_asked_again, tail_matched_by_its_length };
#define PLANTED(bug) (BUG == bug)

typedef History { byte length; byte digests; byte epoch };  /* Bit i of `digests` is the digest of step i. */
History own[3], answer[3], whole;
byte asker, i;
bool leans_left, is_contested;

#define MIN(a, b) (a < b -> a : b)
#define DISPUTED(a, b) (((a.digests ^ b.digests) & ((1 << MIN(a.length, b.length)) - 1)) != 0)
#define MATCHES(a, b) (a.length == b.length && (a.digests == b.digests || PLANTED(tail_matched_by_its_length)))

inline copy(into, from) { into.length = from.length; into.digests = from.digests; into.epoch = from.epoch }

/* `merge_histories`, and `settle_disputes` for the asker's own log. */
inline merge(into, from) {
  if
  :: (DISPUTED(into, from) -> from.epoch > into.epoch : from.length > into.length) ->
     into.length = from.length; into.digests = from.digests
  :: else
  fi;
  into.epoch = (from.epoch > into.epoch -> from.epoch : into.epoch)
}

/* Leaves what the asker then knows in answer[1]. */
inline poll(states_tail) {
  for (i : 0 .. 2) {
    copy(answer[i], own[i]);
    if
    :: states_tail && MATCHES(own[i], own[asker]) -> answer[i].length = 0; answer[i].digests = 0
    :: else
    fi
  }
  if
  :: leans_left -> merge(answer[0], answer[1]); merge(answer[0], answer[2])
  :: else -> merge(answer[1], answer[2]); merge(answer[0], answer[1])
  fi;
  is_contested = states_tail && answer[0].length > 0;
  copy(answer[1], own[asker]);
  merge(answer[1], answer[0])
}

init {
  byte length, digests, epoch;
  atomic {
    for (i : 0 .. 2) {
      select (length : 0 .. 2); select (digests : 0 .. 3); select (epoch : 1 .. 3);
      own[i].length = length; own[i].digests = digests & ((1 << length) - 1); own[i].epoch = epoch
    }
    length = 0; digests = 0; epoch = 0;
    select (asker : 0 .. 2);
    if :: leans_left = true :: leans_left = false fi
  }
  atomic {
    poll(false);
    copy(whole, answer[1]);
    poll(true);
    if
    :: is_contested && !PLANTED(contested_tail_not_asked_again) -> poll(false)
    :: else
    fi;
    assert(answer[1].length == whole.length && answer[1].digests == whole.digests && answer[1].epoch == whole.epoch)
  }
}
