/*
 * A model of Driftwell's consensus, for the model checker Spin. src/cluster/consensus/quorum.h has the argument for
 * safety and numbers its rules. README.md, beside this file, says what the searches cover and what the model omits.
 *
 * An ENTRY is one version of the cluster configuration. Its LINE is the set of the entries that it descends from, itself
 * included. An entry is CONFIRMED when its leader has counted the acknowledgements.
 *
 * There are no clocks. Any server may stand at any time, in any unused epoch above its promise, and a leader never
 * notices that it is deposed. A message may take any time or never arrive. An answer or an acknowledgement stays valid
 * after its server has restarted, which is how a late one looks to the leader.
 */

/* ---- The bounds of a search. check.py sets them all. A set is a number with one bit for each element. ---- */

#ifndef SERVERS
#define SERVERS      3
#define MEMBERS_1    7  /* The members at the start. Any other server has an empty disk. */
#define MEMBERS_2    7  /* A change may lead from any of these three sets to any other. */
#define MEMBERS_3    7
#define EPOCHS       2  /* Server 0 leads epoch 0 at the start. Each other epoch needs an election. At most 4. */
#define APPENDS_0    2  /* The most appends in each epoch. The first of epoch 0 is confirmed at the start. */
#define APPENDS_1    1
#define APPENDS_2    0
#define APPENDS_3    0
#define RESTARTS     2  /* In all. Each is a power cut. Of these, so many may bring an old disk or an empty one: */
#define OLD_DISKS    1
#define EMPTY_DISKS  1
#define TRUST_ORDERS 0
#define PRE_VOTES    0  /* Whether a server may learn an entry without standing in an epoch. */
#define EXCUSES      0  /* Whether a server may acknowledge an append before it has synced it. */
#define TAKES        0  /* Whether servers may be dropped with an append in flight, and may rejoin their epoch. */
#define ABSENT       0  /* How many members a cold start may do without. */
#define BUG          none
#define OVERLAPS     1  /* Whether anything else may happen during an election. */
#define ASSUMES_A_COPY  1
#define CHECKS_PROMISES 1
/* Spin's `select` is quick only between plain numbers. */
#define LAST_SERVER  2
#define LAST_SET     7
#define LAST_EPOCH   1
#define LAST_ENTRY   3
#endif

/* Each planted bug breaks one rule, where PLANTED names it. Spin must find a violation for each. */
mtype = {
  none,
  promise_not_synced, no_epoch_fence, no_joint_majority, change_in_one_append,
  no_catch_up_rule, caught_up_before_the_commit, promises_not_repeated, seen_membership_ignored,
  newest_entry_not_learned, witness_spared, plan_for_an_earlier_incarnation, minority_has_synced,
  released_too_early, lost_majority_goes_on, refilled_before_the_commit, trust_disks_undone,
  dropped_too_early, rejoined_counts_as_confirmed, too_many_absent
};
#define PLANTED(bug) (BUG == bug)

/* ---- Sets and quorums (quorum.cpp) ---- */

#define BIT(i)       (1 << (i))
#define HAS(set, i)  (((set) >> (i)) & 1)
#define COUNT(set)   (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define ADD(set, i)  set = set | BIT(i)
#define DROP(set, i) set = set & ~BIT(i)

/* Entries are numbered in the order of their versions, (epoch, revision). An empty disk has entry 0. */
#define ENTRIES      (1 + APPENDS_0 + APPENDS_1 + APPENDS_2 + APPENDS_3)
#define FIRST(e)     (1 + ((e) > 0) * APPENDS_0 + ((e) > 1) * APPENDS_1 + ((e) > 2) * APPENDS_2 + ((e) > 3) * APPENDS_3)
#define EPOCH_OF(x)  (((x) >= FIRST(1)) + ((x) >= FIRST(2)) + ((x) >= FIRST(3)))
#define LISTED(x)    (before[x] | after[x])

#define MOST_OF(members, set) (2 * COUNT((members) & (set)) > COUNT(members))
#define HALF_OF(members, set) (2 * COUNT((members) & (set)) >= COUNT(members))
#define IS_MAJORITY(x, set)      (MOST_OF(before[x], set) && (MOST_OF(after[x], set) || PLANTED(no_joint_majority)))
#define KNOWS_EVERYTHING(x, set) (HALF_OF(before[x], set) && (HALF_OF(after[x], set) || PLANTED(no_joint_majority)))
#define HAS_LOST_A_MAJORITY(x, emptied) (MOST_OF(before[x], emptied) || MOST_OF(after[x], (emptied) & before[x]))

/* These judge a part of the answers to the prepare round of epoch e (Campaign::has_quorum). */
#define SOUND(e, set) ((set) & (PLANTED(no_catch_up_rule) -> ~emptied[e] : witnesses[e]) & ~doubting[e])
#define IS_EVERYONE(e, set) (COUNT(LISTED(entry[e]) & ~(set)) <= ABSENT + PLANTED(too_many_absent) && \
                             (LISTED(entry[e]) & (set) & doubting[e]) == 0 && \
                             (!HAS_LOST_A_MAJORITY(entry[e], emptied[e]) || PLANTED(lost_majority_goes_on)))
#define HAS_QUORUM(e, set, is_trusted) (HAS(set, leader[e]) && IS_MAJORITY(entry[e], set) && \
                                        (KNOWS_EVERYTHING(entry[e], SOUND(e, set)) || IS_EVERYONE(e, set) || is_trusted))

/* ---- State ---- */

/* Of each entry that has been written. */
short line[ENTRIES];
byte before[ENTRIES], after[ENTRIES];  /* The members without those that are joining, and without those that are leaving. */
byte trusted[ENTRIES];                 /* The number of the last `trust-disks`. */

/* Of each server. */
byte promised[SERVERS], synced_promised[SERVERS];
byte config[SERVERS], synced_config[SERVERS];
byte trusted_at[SERVERS], synced_trusted_at[SERVERS];  /* The last `trust-disks` that it knows to be committed. */
byte seen_config[SERVERS];  /* The last entry in which it saw the members change. It is kept apart from the disk. */
byte blank, synced_blank;   /* The servers that have seen no append committed since their disks were empty. */
byte caught_up;             /* The servers whose present process has seen an append committed. */

/* Of each epoch. */
#define UNUSED    0
#define PREPARING 1
#define OPEN      2  /* No append is in flight. */
#define APPENDING 3
byte stage[EPOCHS], leader[EPOCHS];
byte entry[EPOCHS];      /* The leader's: the one that its question names, and later the last that it has issued. */
byte followers[EPOCHS];  /* The servers whose present process has a session of this epoch. */
/* The answers to the present prepare round. */
byte present[EPOCHS], witnesses[EPOCHS], emptied[EPOCHS], doubting[EPOCHS], newest_heard[EPOCHS];
byte asked_before[EPOCHS], repeated[EPOCHS];  /* Processes that promised in an earlier round, and in this one again. */
/* Replication. */
byte tree[EPOCHS], ever_in_tree[EPOCHS], acked[EPOCHS], synced[EPOCHS];
byte committed[EPOCHS], committed_tree[EPOCHS];  /* The last entry that is confirmed, and who acknowledged it. */

/* What only the observer knows. */
byte restarts, old_disks, empty_disks, trust_orders;
byte replaced;           /* With ABSENT: the servers that have seen no commit since their disks were replaced. */
byte answered[SERVERS];  /* The latest epoch that the server has been heard to promise since it got its disk. */
byte electing;           /* Without OVERLAPS: the epoch whose election holds up all else, or 0. */
byte confirmed;          /* The newest entry that must never be lost. */
byte stale;              /* The epochs whose append in flight lacks an entry that was confirmed before it was issued. */
byte false_order;        /* The last `trust-disks` that came after a disk was replaced. It gives up all earlier entries. */

/* Scratch, which is 0 between two actions. */
byte s, e, pick;
hidden byte x, i, holders, former;

/* ---- What must hold ---- */

#define DESCENDS(x, y) ((y) == 0 || HAS(line[x], y))
/* After a false order, only what is confirmed later than the order itself must stay. */
#define IS_OWED(x) (false_order == 0 || (trusted[x] >= false_order && (x) > FIRST(EPOCH_OF(x))))

inline check_confirmation() {
  assert(!HAS(stale, e));  /* Nothing that is confirmed is lost, and no deposed leader confirms anything new. */
  if
  :: IS_OWED(entry[e]) ->
     assert(DESCENDS(entry[e], confirmed) || DESCENDS(confirmed, entry[e]));  /* There is one history. */
     confirmed = (DESCENDS(entry[e], confirmed) -> entry[e] : confirmed)
  :: else
  fi
}

inline check_promise() {
#if CHECKS_PROMISES
  assert(e >= answered[s]);  /* A server that has kept its disk keeps its word. */
  answered[s] = e;
#endif
  skip
}

/* ---- What is assumed ---- */

/* One sound disk of a member has the newest confirmed entry. If a cold start may do without some members, these and
 * the replaced disks are also never a majority. The search leaves every path on which that fails. */
bool is_covered = true;
inline review_cover() {
  holders = 0;
  for (i : 0 .. SERVERS - 1) { holders = holders | (DESCENDS(synced_config[i], confirmed) << i) }
  is_covered = !ASSUMES_A_COPY || old_disks + empty_disks == 0 || confirmed == 0 ||
               (holders & before[confirmed] & after[confirmed]) != 0;
  is_covered = is_covered && (ABSENT == 0 || 2 * (COUNT(replaced) + ABSENT) <= COUNT(MEMBERS_1))
}

/* ---- A server (voter.cpp, metadata_log.cpp, vote.cpp and driver/session.cpp) ---- */

inline save(server) {
  synced_promised[server] = promised[server];
  synced_config[server] = config[server];
  synced_trusted_at[server] = trusted_at[server];
  synced_blank = (synced_blank & ~BIT(server)) | (blank & BIT(server))
}

inline close_session() { for (i : 0 .. EPOCHS - 1) { DROP(followers[i], s) } }

#define OBJECTS_TO(server, x) (trusted[x] < trusted_at[server] && !PLANTED(trust_disks_undone))

/* Epoch e is stored as e + 1, so that 0 is no promise at all. */
inline learn(server, news) {
  config[server] = news;
  promised[server] = (promised[server] > EPOCH_OF(news) -> promised[server] : EPOCH_OF(news) + 1)
}

#define IS_WILLING (HAS(followers[e], s) || e + 1 > promised[s])

inline promise() {
  check_promise();
  if
  :: !PLANTED(no_epoch_fence) -> close_session()
  :: else
  fi;
  ADD(followers[e], s);
  promised[s] = (promised[s] > e -> promised[s] : e + 1);
  if
  :: !PLANTED(promise_not_synced) -> save(s)
  :: else
  fi
}

#define DOUBTS(x) ((!HAS(caught_up, s) && seen_config[s] > (x) && !PLANTED(seen_membership_ignored)) || OBJECTS_TO(s, x))

inline answer() {
  printf("Server %d promises epoch %d\n", s, e);
  promise();
  ADD(present[e], s);
  witnesses[e] = witnesses[e] | (caught_up & BIT(s));
  emptied[e] = emptied[e] | (PLANTED(refilled_before_the_commit) -> (config[s] == 0) << s : blank & BIT(s));
  doubting[e] = doubting[e] | (DOUBTS(entry[e]) << s);
  repeated[e] = repeated[e] | (asked_before[e] & BIT(s));
  newest_heard[e] = (config[s] > entry[e] && config[s] > newest_heard[e] -> config[s] : newest_heard[e])
}

inline see_commit(server) {
  ADD(caught_up, server);
  DROP(blank, server);
  DROP(replaced, server);
  trusted_at[server] = trusted[config[server]];
  seen_config[server] = (LISTED(config[server]) == LISTED(seen_config[server]) -> seen_config[server] : config[server])
}

#define HAS_SEEN_COMMIT(server) (HAS(caught_up, server) && trusted_at[server] == trusted[config[server]] && \
                                 LISTED(config[server]) == LISTED(seen_config[server]))

/* A process that was not in the prepare round has no session, or refuses the plan, which names another incarnation. */
#define TAKES_PART (HAS(followers[e], s) || (PLANTED(plan_for_an_earlier_incarnation) && promised[s] <= e))
#define MAY_TAKE_APPEND (stage[e] == APPENDING && HAS(tree[e] & ~acked[e], s) && TAKES_PART && \
                         entry[e] > config[s] && !OBJECTS_TO(s, entry[e]))

inline take_append() {
  printf("Server %d acknowledges entry %d\n", s, entry[e]);
  if
  :: (HAS(committed_tree[e], s) && config[s] == committed[e]) -> see_commit(s)
  :: else
  fi;
  learn(s, entry[e]);
  caught_up = caught_up | (PLANTED(caught_up_before_the_commit) << s);
  ADD(acked[e], s)
}

inline restart() {
  restarts++;
  close_session();
  for (i : 0 .. EPOCHS - 1) { DROP(asked_before[i], s) }
  DROP(caught_up, s);
  promised[s] = synced_promised[s];
  config[s] = synced_config[s];
  trusted_at[s] = synced_trusted_at[s];
  blank = blank | (synced_blank & BIT(s));
  review_cover()
}

/* The backup may hold any entry that was ever written, and has forgotten all that it can. */
inline replace_disk(backup) {
  synced_config[s] = backup;
  synced_promised[s] = (backup == 0 -> 0 : EPOCH_OF(backup) + (backup > 1));
  synced_trusted_at[s] = 0;
  synced_blank = (synced_blank & ~BIT(s)) | ((backup == 0) << s);
  DROP(blank, s);
  answered[s] = 0;
  replaced = replaced | ((ABSENT > 0) << s);
  restart()
}

/* ---- A candidate (campaign.cpp) ---- */

inline clear_round(epoch) {
  present[epoch] = 0; witnesses[epoch] = 0; emptied[epoch] = 0; doubting[epoch] = 0; newest_heard[epoch] = 0;
  repeated[epoch] = 0
}

inline ask() {
  clear_round(e);
  entry[e] = config[s];
  answer()
}

#define STAND_TOGETHER(is_trusted) (IS_MAJORITY(entry[e], witnesses[e]) || HAS_QUORUM(e, repeated[e], is_trusted) || \
                                    PLANTED(promises_not_repeated))
/* WorkerChoice::choose_participants may spare some of those who are present. */
#define MAY_OPEN_WITH(set) (((set) & ~present[e]) == 0 && HAS(set, s) && IS_MAJORITY(entry[e], set) && \
                            ((witnesses[e] & ~(set)) == 0 || KNOWS_EVERYTHING(entry[e], SOUND(e, set)) || \
                             PLANTED(witness_spared)))
#define MAY_WIN(is_trusted) (HAS_QUORUM(e, present[e], is_trusted) && STAND_TOGETHER(is_trusted) && MAY_OPEN_WITH(pick))

inline win() {
  printf("Server %d opens epoch %d from entry %d with the set %d\n", s, e, entry[e], pick);
  stage[e] = OPEN;
  tree[e] = pick;
  ever_in_tree[e] = pick;
  asked_before[e] = 0;
  clear_round(e)
}

/* ---- A leader (log_replicator.cpp and driver/joins.cpp) ---- */

#define IS_FIRST_APPEND (entry[e] < FIRST(e))
#define MAY_ISSUE (stage[e] == OPEN && entry[e] + 1 < FIRST(e + 1))
#define IS_PENDING(x) (before[x] != after[x])
#define MAY_CHANGE_TO(members) (MAY_ISSUE && !IS_PENDING(entry[e]) && members != after[entry[e]] && \
                                (members & ~after[entry[e]] & ~tree[e]) == 0 && (after[entry[e]] & ~members & tree[e]) == 0)

inline issue(old_members, new_members, order) {
  x = (IS_FIRST_APPEND -> FIRST(e) : entry[e] + 1);
  before[x] = old_members;
  after[x] = new_members;
  if
  :: IS_MAJORITY(x, tree[e]) ->
     printf("Epoch %d issues entry %d after %d, with the members %d and %d\n", e, x, entry[e], before[x], after[x]);
     line[x] = line[entry[e]] | BIT(x);
     trusted[x] = order;
     entry[e] = x;
     stage[e] = APPENDING;
     stale = stale | (!DESCENDS(x, confirmed) << e)
  :: else -> before[x] = 0; after[x] = 0
  fi
}

inline change_to(members) {
  former = (PLANTED(change_in_one_append) -> members : after[entry[e]]);
  issue(former, members, trusted[entry[e]])
}

inline open_epoch(serial) {
  win();
  issue(before[entry[e]], after[entry[e]], serial)
}

#define LEADS (leader[e] == s && HAS(followers[e], s))
#define HAS_LEADER(e) HAS(followers[e], leader[e])

/* Forgets what can no longer matter, so that equal situations are equal states. An epoch that can confirm nothing more
 * needs no leader, though its last messages may still arrive. */
#define IS_SPENT(e) ((stage[e] == OPEN && entry[e] + 1 == FIRST(e + 1)) || \
                     (stage[e] == APPENDING && (tree[e] & ~acked[e] & ~followers[e]) != 0 && \
                      !TAKES && !PLANTED(plan_for_an_earlier_incarnation)))
inline tidy() {
  electing = 0;
  for (i : 0 .. EPOCHS - 1) {
    if
    :: stage[i] == PREPARING && HAS_LEADER(i) -> electing = !OVERLAPS * i
    :: stage[i] == PREPARING && !HAS_LEADER(i) ->
       leader[i] = SERVERS; clear_round(i); asked_before[i] = 0; entry[i] = 0; followers[i] = 0
    :: stage[i] > PREPARING && (!HAS_LEADER(i) || IS_SPENT(i)) ->
       leader[i] = SERVERS; synced[i] = 0; ever_in_tree[i] = 0; DROP(stale, i);
       tree[i] = (stage[i] == APPENDING) * (tree[i] & ~acked[i] & followers[i]);
       acked[i] = 0;
       for (x : 0 .. SERVERS - 1) {
         committed_tree[i] = committed_tree[i] & ~((config[x] != committed[i] || HAS_SEEN_COMMIT(x)) << x)
       }
       committed_tree[i] = committed_tree[i] & followers[i];
       committed[i] = (committed_tree[i] != 0) * committed[i];
       followers[i] = tree[i] | committed_tree[i];
       stage[i] = (tree[i] != 0 -> APPENDING : OPEN)
    :: else
    fi
  }
  s = 0; e = 0; pick = 0
}

/* ---- Everything that can happen, to server s and epoch e ---- */

#define ACTION(guard) :: d_step { (guard) ->
#define END ; tidy() }

init {
  d_step {
    line[1] = BIT(1); before[1] = MEMBERS_1; after[1] = MEMBERS_1; confirmed = 1; caught_up = MEMBERS_1;
    blank = LAST_SET & ~MEMBERS_1; stage[0] = OPEN; entry[0] = 1; committed[0] = 1
  }
  /* Any majority works in epoch 0. The other members have the same entry from an earlier epoch. */
  atomic {
    select (pick : 1 .. LAST_SET);
    is_covered = HAS(pick, 0) && (pick & ~MEMBERS_1) == 0 && MOST_OF(MEMBERS_1, pick) &&
                 (MEMBERS_1 != MEMBERS_2 || (pick & (pick + 1)) == 0);  /* With no change, only its size matters. */
    d_step {
      followers[0] = pick; tree[0] = pick; ever_in_tree[0] = pick; committed_tree[0] = pick;
      for (s : 0 .. SERVERS - 1) {
        config[s] = HAS(MEMBERS_1, s); seen_config[s] = config[s]; promised[s] = HAS(pick, s); save(s)
      }
      tidy()
    }
  }

  do
  :: atomic {
    is_covered;
    select (s : 0 .. LAST_SERVER);
    if
    ACTION(!electing && restarts < RESTARTS)
      printf("Server %d restarts\n", s); restart() END
    ACTION(!electing && restarts < RESTARTS && empty_disks < EMPTY_DISKS)
      printf("Server %d restarts on an empty disk\n", s); empty_disks++; replace_disk(0) END
    :: !electing && ((restarts < RESTARTS && old_disks < OLD_DISKS) || PRE_VOTES) ->
       select (pick : 1 .. LAST_ENTRY);
       if
       ACTION(line[pick] != 0 && restarts < RESTARTS && old_disks < OLD_DISKS)
         printf("Server %d restarts on an old disk with entry %d\n", s, pick); old_disks++; replace_disk(pick) END
       ACTION(line[pick] != 0 && PRE_VOTES && pick > config[s] && HAS(LISTED(config[s]), s) && !OBJECTS_TO(s, pick))
         printf("Server %d learns entry %d in a pre-vote\n", s, pick); close_session(); learn(s, pick) END
       :: else -> s = 0; pick = 0
       fi
    :: if
       :: electing -> e = electing
       :: !electing -> select (e : 0 .. LAST_EPOCH)
       fi;
       if
       ACTION(electing && LEADS) printf("Server %d gives up\n", s); close_session() END
       ACTION(stage[e] == UNUSED && IS_WILLING && HAS(LISTED(config[s]), s))
         printf("Server %d stands in epoch %d\n", s, e); stage[e] = PREPARING; leader[e] = s; ask() END
       /* Polls::drop_forged_config: a promise does not count if the candidate objects to the entry that comes with it. */
       ACTION(stage[e] == PREPARING && IS_WILLING && !HAS(present[e], s))
         if
         :: HAS_LEADER(e) && !(config[s] > entry[e] && OBJECTS_TO(leader[e], config[s])) -> answer()
         :: else -> printf("Server %d promises epoch %d in vain\n", s, e); promise()
         fi END
       /* Campaign::weigh asks again. */
       ACTION(stage[e] == PREPARING && LEADS && (OVERLAPS || newest_heard[e] != 0 ||
              (IS_MAJORITY(entry[e], present[e]) && !IS_MAJORITY(entry[e], witnesses[e]))))
         if
         :: HAS_QUORUM(e, present[e], trust_orders < TRUST_ORDERS) || (OVERLAPS && newest_heard[e] != 0) ->
            asked_before[e] = asked_before[e] | (present[e] & followers[e])
         :: else
         fi;
         if
         :: newest_heard[e] != 0 -> learn(s, newest_heard[e])
         :: else
         fi;
         if
         :: promised[s] == e + 1 -> ask()
         :: else -> close_session()
         fi END
       :: stage[e] == PREPARING && LEADS && IS_MAJORITY(entry[e], present[e]) &&
          (newest_heard[e] == 0 || PLANTED(newest_entry_not_learned)) ->
          select (pick : 1 .. LAST_SET);
          if
          ACTION(MAY_WIN(false))
            open_epoch(trusted[entry[e]]) END
          ACTION(trust_orders < TRUST_ORDERS && !HAS_QUORUM(e, present[e], false) && MAY_WIN(true))
            printf("The operator vouches for the set %d\n", present[e]);
            trust_orders++;
            if
            :: old_disks + empty_disks > 0 -> false_order = trust_orders; confirmed = 0; stale = 0
            :: else
            fi;
            open_epoch(trust_orders) END
          :: else -> s = 0; e = 0; pick = 0
          fi

       /* LogReplicator::update_membership makes a pending change final, or else may begin one. It enrols a newcomer
        * only after a confirmed append, which matters for speed alone, so the model allows more. */
       ACTION(LEADS && MAY_ISSUE) issue(after[entry[e]], after[entry[e]], trusted[entry[e]]) END
       ACTION(LEADS && MAY_CHANGE_TO(MEMBERS_1)) change_to(MEMBERS_1) END
       ACTION(LEADS && MAY_CHANGE_TO(MEMBERS_2)) change_to(MEMBERS_2) END
       ACTION(LEADS && MAY_CHANGE_TO(MEMBERS_3)) change_to(MEMBERS_3) END
       ACTION(MAY_TAKE_APPEND) take_append(); save(s); ADD(synced[e], s) END
       ACTION(MAY_TAKE_APPEND && EXCUSES && (PLANTED(minority_has_synced) ||
              IS_MAJORITY(entry[e], (synced[e] | (tree[e] & ~acked[e])) & ~BIT(s))))
         take_append() END
       ACTION(LEADS && stage[e] == APPENDING && acked[e] == tree[e])
         printf("Entry %d is confirmed\n", entry[e]);
         check_confirmation();
         stage[e] = OPEN; committed[e] = entry[e]; committed_tree[e] = tree[e]; acked[e] = 0; synced[e] = 0;
         see_commit(s);
         review_cover() END
       ACTION(HAS(followers[e] & committed_tree[e], s) && config[s] == committed[e])
         printf("Server %d sees that entry %d is committed\n", s, config[s]); see_commit(s) END

       /* Joins::take_in and Takes::drop change the tree of a running epoch. */
#if !TAKES
       ACTION(HAS_LEADER(e) && MAY_ISSUE && !HAS(ever_in_tree[e], s) && IS_WILLING)
         printf("Server %d joins epoch %d\n", s, e); promise(); ADD(tree[e], s); ADD(ever_in_tree[e], s) END
       ACTION(HAS_LEADER(e) && MAY_ISSUE && HAS(tree[e], s) && s != leader[e] &&
              IS_MAJORITY(entry[e], tree[e] & ~BIT(s) & (PLANTED(released_too_early) -> tree[e] : committed_tree[e])))
         printf("Server %d is released from epoch %d\n", s, e); DROP(tree[e], s) END
#else
       /* Whoever has acknowledged without syncing must do so again. */
       ACTION(HAS_LEADER(e) && stage[e] > PREPARING && HAS(tree[e], s) && s != leader[e] &&
              IS_MAJORITY(entry[e], tree[e] & ~BIT(s) & (PLANTED(dropped_too_early) -> tree[e] : committed_tree[e])))
         printf("Server %d is dropped from epoch %d\n", s, e);
         DROP(tree[e], s); DROP(synced[e], s);
         acked[e] = synced[e];
         committed_tree[e] = committed_tree[e] & ~(!PLANTED(rejoined_counts_as_confirmed) << s) END
       ACTION(stage[e] == APPENDING && HAS(tree[e] & ~acked[e] & followers[e], s) && config[s] == entry[e])
         printf("Server %d acknowledges entry %d again\n", s, entry[e]); save(s); ADD(acked[e], s); ADD(synced[e], s) END
       ACTION(HAS_LEADER(e) && MAY_ISSUE && !HAS(tree[e] | (committed_tree[e] * !PLANTED(rejoined_counts_as_confirmed)), s) &&
              e + 1 >= promised[s])
         printf("Server %d rejoins epoch %d\n", s, e); promise(); ADD(tree[e], s) END
#endif
       :: else -> s = 0; e = 0
       fi
    fi
  }
  od
}
