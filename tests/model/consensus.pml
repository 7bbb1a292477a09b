/*
 * A model of the part of Driftwell's consensus that etcd does not provide, for the model checker Spin.
 * docs/model.md explains how to run it, and docs/protocol.md explains the protocol.
 *
 * A GENERATION is the life of one etcd cluster. The model takes it to be a correct log of ENTRIES. Every server keeps a
 * COPY of the state that the log describes. An entry is SHOWN to clients once a quorum of servers has synced it.
 * A RESTORE founds a later generation from the newest copy among a quorum of servers. Each of these has first synced a
 * FENCE, which is a promise to ignore earlier generations.
 *
 * The properties are the assertions under "What must hold". All shown entries lie on one line of descent, no later
 * generation lacks one of them, and a server shows exactly the entries on that line.
 *
 * An INCARNATION is one life of a server's process, from a start to the next crash.
 *
 * The model has no clocks, and it needs no leader either. Any generation may write at any time, and a restore may begin
 * at any time. A server may get any entry that was ever written, in any order, many times or never. An answer stays
 * valid after its server has restarted, which is how a late answer looks to whoever counts it.
 */

/* ---- The size of a search. check.py sets these. A set of servers is a number with one bit for each server. ---- */

#ifndef SERVERS
#define SERVERS       3  /* At most 6. */
#define LAB_1         1  /* Only the servers of this lab may return on old disks. */
#define LAB_2         0  /* A server that is in neither set is a lab of its own. */
#define MEMBERS_1     7  /* The members at the start. Any other server is a newcomer with an empty journal. */
#define MEMBERS_2     7  /* A change may lead from any of these three sets to any other. */
#define MEMBERS_3     7
#define GENERATIONS   2  /* At most 3. */
#define ENTRIES_0     3  /* The most entries in each generation. */
#define ENTRIES_1     1
#define ENTRIES_2     0
#define LOG_LENGTH    3  /* The largest of these. GENERATIONS * LOG_LENGTH is at most 12. */
#define SAME_DISKS    0  /* How many restarts there may be on the same disk, on an old one and on an empty one. */
#define OLD_DISKS     1
#define EMPTY_DISKS   1
#define MAY_BE_EMPTY  7  /* The servers that may return on empty disks. */
#define LEARNING      1  /* Whether restorers keep the copies that they hear of. That multiplies the states. */
#define BUG           none
#endif

/* Each planted bug breaks one rule, at the place where PLANTED names it. Spin must find a violation for each. */
mtype = {
  none,
  /* The quorum. */
  restarted_server_is_trusted, only_one_server_is_doubted, half_is_enough, empty_journal_counts_as_whole,
  no_joint_quorum,
  /* Copies and catching up. */
  fence_is_ignored, answer_before_sync, answer_of_later_generation_counts, own_history_is_kept,
  any_shown_entry_ends_doubt, unshown_entry_ends_doubt, restart_clears_mark_of_empty_journal,
  /* Changes of the members. */
  change_does_not_wait, restore_finishes_change, seen_config_is_ignored,
  /* The restore. */
  fence_is_not_synced, poll_is_not_repeated, outlived_answer_is_only_doubted, longest_history_wins,
  highest_index_wins, only_configuration_is_learned,
  /* These three are not bugs. They show that the limits are needed. */
  old_disks_in_any_lab, majority_may_lose_journals, answers_never_expire
};
#define PLANTED(bug) (BUG == bug)

/* ---- Sets ---- */

#define ONLY(i)             (1 << (i))
#define HAS(set, i)         (((set) & ONLY(i)) != 0)
#define INCLUDES(set, part) (((set) & (part)) == (part))
#define ADD(set, i)         set = set | ONLY(i)
#define REMOVE(set, i)      set = set & ~ONLY(i)
#define COUNT_3(set)        (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1))
#define COUNT(set)          (COUNT_3(set) + COUNT_3((set) >> 3))
#define COUNT_ENTRIES(set)  (COUNT(set) + COUNT((set) >> 6))
#define IS_MAJORITY(set, members) (2 * COUNT((set) & (members)) > COUNT(members))
#define ALL_SERVERS         (ONLY(SERVERS) - 1)
#define LAB_OF(s)           (HAS(LAB_1, s) -> LAB_1 : (HAS(LAB_2, s) -> LAB_2 : ONLY(s)))

/* ---- The state ---- */

/* Indexes start again in each generation. An entry's position orders it by generation, and then by index. */
#define POSITIONS        (GENERATIONS * LOG_LENGTH)
#define FIRST_OF(g)      ((g) * LOG_LENGTH)
#define GENERATION_OF(e) ((e) / LOG_LENGTH)
#define INDEX_OF(e)      ((e) % LOG_LENGTH)

/* A trace calls the servers A, B, C and so on, and an entry GENERATION.INDEX. */
#define NAME(s)   (65 + (s))
#define NUMBER(e) GENERATION_OF(e), INDEX_OF(e)

/* The servers that have answered a question. Each of the first three sets includes the next. */
typedef Answers {
  unsigned present : SERVERS;
  unsigned whole : SERVERS;      /* Their journals are not marked as empty or damaged. */
  unsigned caught_up : SERVERS;  /* They have caught up since they last started. The other whole ones are DOUBTED. */
  unsigned losers : SERVERS      /* For the limits: all who have been in `lost` since the first answer. */
};

inline forget(answers) {
  answers.present = 0; answers.whole = 0; answers.caught_up = 0; answers.losers = 0
}

typedef Entry {
  unsigned line : 12;         /* This entry and all that it descends from. It is empty until the entry is written. */
  unsigned config : 4;        /* The version of the configuration: the position of the last entry that changed it. */
  unsigned before : SERVERS;  /* The members. The two sets differ while a change is under way. */
  unsigned after : SERVERS;
  unsigned names : SERVERS;   /* The servers whose present incarnation the configuration names. */
  unsigned is_shown : 1;
  Answers synced
};
#define IS_WRITTEN(e) (entry[e].line != 0)
#define IS_JOINT(e)   (entry[e].before != entry[e].after)
#define LISTED(e)     (entry[e].before | entry[e].after)

typedef Server {
  /* In the journal. */
  unsigned copy : 4;             /* The position of the last entry that it has applied. */
  unsigned history : 12;         /* The entries whose commits it holds. */
  unsigned fence : 3;
  unsigned is_whole : 1;
  /* Beside the credentials, where it outlasts the journal. */
  unsigned seen_config : 4;
  /* In memory. */
  unsigned is_caught_up : 1
};

/* The poll by which a restore collects fences. Only its last poll matters, as earlier ones merely leave fences. */
typedef Poll {
  unsigned is_open : 1;
  unsigned newest : 4;  /* The newest copy that the restorer knows, and its history. */
  unsigned history : 12;
  unsigned outlived : SERVERS;  /* Only a planted bug uses this. */
  Answers fenced
};

Entry entry[POSITIONS];
Server server[SERVERS];
Poll poll[GENERATIONS];
byte log_length[GENERATIONS];  /* It is 0 until the generation is founded. */
#define HEAD_OF(g) (FIRST_OF(g) + log_length[g] - 1)

/* No server can know these. They bound the search, and state the limits. */
byte same_disks, old_disks, empty_disks;
byte lost;  /* The servers that have an old or empty journal, and have not caught up since. */

/* Loop counters and results. They are used only within one step, so they are not part of the state. */
hidden byte i, j, k, written, informed, doubted, is_quorum, is_within_limits, newest_shown, noted;

/* ---- What must hold ---- */

/* This is checked whenever an entry is shown or a generation is founded. */
inline check_shown_entries() {
  for (i : 0 .. POSITIONS - 1) {
    for (j : i + 1 .. POSITIONS - 1) {
      assert(!(entry[i].is_shown && entry[j].is_shown) || HAS(entry[j].line, i));  /* There is no fork. */
      assert(!(entry[i].is_shown && IS_WRITTEN(j)) || HAS(entry[j].line, i))       /* Nothing is rolled back. */
    }
  }
}

/* This is checked whenever a server may show its copy to clients. */
inline check_copy(s) {
  assert(server[s].history == entry[server[s].copy].line)
}

/* ---- The limits ---- */

/*
 * Old disks come back in one lab only, and every majority of the members keeps a whole journal. The second limit
 * applies to the members of the newest shown entry and of all later entries. It also applies to a former set of
 * members, until a majority of that set has noted a later one in its seen_config.
 */
#define KEEPS_A_JOURNAL(members, without_journal) \
  (!IS_MAJORITY(without_journal, members) || PLANTED(majority_may_lose_journals))

inline check_limits(without_journal) {
  for (i : 0 .. POSITIONS - 1) { newest_shown = (entry[i].is_shown -> i : newest_shown) }
  is_within_limits = true;
  for (i : 0 .. POSITIONS - 1) {
    noted = 0;
    for (j : 0 .. SERVERS - 1) { noted = noted | (server[j].seen_config > i -> ONLY(j) : 0) }
    if
    :: IS_WRITTEN(i) && (i >= newest_shown || (!IS_JOINT(i) && !IS_MAJORITY(noted, entry[i].after))) ->
         is_within_limits = is_within_limits && KEEPS_A_JOURNAL(entry[i].before, without_journal) &&
                            KEEPS_A_JOURNAL(entry[i].after, without_journal)
    :: else
    fi
  }
}

/*
 * Leaders and restorers wait only a few seconds for a quorum. The third limit is that no majority loses its journals
 * within that time, not even one server after another with each catching up in between.
 */
inline expire(answers) {
  answers.losers = (answers.present != 0 -> answers.losers | lost : 0);
  if
  :: !INCLUDES(lost, answers.losers) && !PLANTED(answers_never_expire) ->
       check_limits(answers.losers);
       if
       :: !is_within_limits -> forget(answers)
       :: else
       fi
  :: else
  fi
}

/* ---- The quorum ---- */

inline add_answer(answers, s) {
  ADD(answers.present, s);
  if
  :: server[s].is_whole || PLANTED(empty_journal_counts_as_whole) ->
       ADD(answers.whole, s);
       if
       :: server[s].is_caught_up || PLANTED(restarted_server_is_trusted) -> ADD(answers.caught_up, s)
       :: else
       fi
  :: else
  fi
}

/*
 * Everyone is a quorum. Otherwise only whole journals count, and they must be a majority even without the doubted
 * servers of any one lab, whose disks may be old. Exactly half is enough only if it has no server of that lab at all,
 * because two such halves must overlap.
 */
inline require_quorum_of(members, answers) {
  informed = answers.whole & members;
  if
  :: INCLUDES(answers.present, members)
  :: else ->
       is_quorum = is_quorum && IS_MAJORITY(answers.present, members);
       for (j : 0 .. SERVERS - 1) {
         doubted = (PLANTED(only_one_server_is_doubted) -> ONLY(j) : LAB_OF(j)) & ~answers.caught_up;
         is_quorum = is_quorum &&
                     (IS_MAJORITY(informed & ~doubted, members) ||
                      2 * COUNT(informed & ~(PLANTED(half_is_enough) || PLANTED(only_one_server_is_doubted) ->
                                             doubted : LAB_OF(j))) >= COUNT(members))
       }
  fi
}

/* Sets is_quorum. While the members change, the rule must hold both for the old ones and for the new ones. */
inline count(answers, e) {
  is_quorum = true;
  require_quorum_of(entry[e].after, answers);
  if
  :: IS_JOINT(e) && !PLANTED(no_joint_quorum) -> require_quorum_of(entry[e].before, answers)
  :: else
  fi
}

/* ---- What a generation's leader does ---- */

#define MAY_WRITE(g) (log_length[g] < (g == 0 -> ENTRIES_0 : (g == 1 -> ENTRIES_1 : ENTRIES_2)))
#define MAY_APPEND(g) (log_length[g] > 0 && MAY_WRITE(g))

/* Every entry commits something that no other entry does. So two generations disagree about every step. */
inline write(g, parent, parents_line) {
  written = FIRST_OF(g) + log_length[g];
  entry[written].line = parents_line | ONLY(written);
  entry[written].config = entry[parent].config;
  entry[written].before = entry[parent].before;
  entry[written].after = entry[parent].after;
  entry[written].names = entry[parent].names;
  printf("etcd writes entry %d.%d after entry %d.%d\n", NUMBER(written), NUMBER(parent));
  log_length[g]++
}

inline append(g) {
  i = HEAD_OF(g);
  write(g, i, entry[i].line)
}

/* The entry just written changes the configuration, and names the present incarnation of every server. */
inline change_config() {
  printf("    It is a new configuration, and names the present incarnations\n");
  entry[written].config = written;
  entry[written].names = ALL_SERVERS
}

/* Each of the two entries of a change waits until the entry before it, of the same generation, is shown. */
#define MAY_CHANGE(g) (MAY_APPEND(g) && (entry[HEAD_OF(g)].is_shown || PLANTED(change_does_not_wait)))
#define MAY_BEGIN_CHANGE(g, members) \
  (MAY_CHANGE(g) && !IS_JOINT(HEAD_OF(g)) && entry[HEAD_OF(g)].after != members && KEEPS_A_JOURNAL(members, lost))

/* Driftwell lets a newcomer catch up first. That only avoids a pause, so the model does not wait for it. */
inline begin_change(g, members) {
  append(g);
  change_config();
  printf("    It begins a change of the members to the set %d\n", members);
  entry[written].after = members
}

inline finish_change(g) {
  append(g);
  change_config();
  printf("    It finishes the change of the members\n");
  entry[written].before = entry[written].after
}

/* The leader counts the answer of server s for entry e. */
inline acknowledge(s, e) {
  if
  :: IS_WRITTEN(e) && !entry[e].is_shown ->
       add_answer(entry[e].synced, s);
       count(entry[e].synced, e);
       if
       :: is_quorum ->
            printf("    Entry %d.%d is shown\n", NUMBER(e));
            entry[e].is_shown = true; forget(entry[e].synced); check_shown_entries()
       :: else
       fi;
       expire(entry[e].synced)
  :: else
  fi
}

/* ---- What a server does ---- */

#define ACCEPTS(s, e) \
  (IS_WRITTEN(e) && e >= server[s].copy && (GENERATION_OF(e) >= server[s].fence || PLANTED(fence_is_ignored)))

/* Within a generation the history only grows. A later generation's history replaces it. */
inline apply(s, e) {
  if
  :: GENERATION_OF(e) != GENERATION_OF(server[s].copy) && !PLANTED(own_history_is_kept) -> server[s].history = 0
  :: else
  fi;
  server[s].history = server[s].history | entry[e].line;
  server[s].copy = e;
  server[s].fence = (GENERATION_OF(e) > server[s].fence -> GENERATION_OF(e) : server[s].fence)
}

/*
 * An entry that names this incarnation was written after the restart. If it is shown, it holds every shown entry that
 * the server may have forgotten. And a fence that the server has forgotten cannot have founded a later generation.
 */
inline catch_up(s, e) {
  if
  :: !server[s].is_caught_up && (entry[e].is_shown || PLANTED(unshown_entry_ends_doubt)) &&
     (HAS(entry[e].names, s) || PLANTED(any_shown_entry_ends_doubt)) ->
       printf("    It has caught up\n");
       server[s].is_caught_up = true; server[s].is_whole = true; REMOVE(lost, s)
  :: else
  fi
}

/* The server gets a round that brings it up to entry e, and says which entries are shown. It syncs, and answers. */
inline take_round(s, e) {
  printf("%c syncs entry %d.%d, and answers\n", NAME(s), NUMBER(e));
  apply(s, e);
  for (k : FIRST_OF(GENERATION_OF(e)) .. e) { catch_up(s, k) }
  if
  :: server[s].is_caught_up && entry[e].is_shown ->
       check_copy(s);
       server[s].seen_config = (LISTED(e) != LISTED(server[s].seen_config) -> entry[e].config : server[s].seen_config)
  :: else
  fi;
  for (k : 0 .. e) {
    if
    :: (GENERATION_OF(k) == GENERATION_OF(e) || PLANTED(answer_of_later_generation_counts)) &&
       INDEX_OF(k) <= INDEX_OF(e) -> acknowledge(s, k)
    :: else
    fi
  }
}

/* ---- The restore ---- */

/* The restorer may have heard of any copy before, in its pre-vote or in an earlier poll. */
inline open_poll(g, known) {
  printf("A restorer that knows entry %d.%d sends a poll for generation %d\n", NUMBER(known), g);
  poll[g].is_open = true;
  poll[g].newest = known;
  poll[g].history = entry[known].line
}

/*
 * A poll is lost if an answer has a newer configuration than the restorer knew when it sent the poll, or if the server
 * has seen one. The restorer then polls again. So the model leaves such answers out.
 *
 * This guards against an answer that outlives its fence. A server can answer, lose its journal, and catch up with the
 * old generation. But that takes a new configuration with its new incarnation, and some other answer reveals that.
 */
#define BRINGS_NO_NEWS(s, g) \
  ((entry[server[s].copy].config <= entry[poll[g].newest].config || \
    PLANTED(poll_is_not_repeated) || PLANTED(outlived_answer_is_only_doubted) || PLANTED(highest_index_wins)) && \
   (server[s].seen_config <= entry[poll[g].newest].config || PLANTED(seen_config_is_ignored)))
#define MAY_ANSWER(s, g) (poll[g].is_open && g >= server[s].fence && BRINGS_NO_NEWS(s, g))

#define IS_NEWER(a, b) (PLANTED(highest_index_wins) -> INDEX_OF(a) > INDEX_OF(b) : a > b)

/* The restorer takes the configuration and the history from one and the same copy. */
inline answer_poll(s, g) {
  printf("%c syncs the fence of generation %d, and answers with entry %d.%d\n", NAME(s), g, NUMBER(server[s].copy));
  server[s].fence = g;
  add_answer(poll[g].fenced, s);
  if
  :: (PLANTED(longest_history_wins) -> COUNT_ENTRIES(server[s].history) > COUNT_ENTRIES(poll[g].history)
                                     : IS_NEWER(server[s].copy, poll[g].newest)) -> poll[g].history = server[s].history
  :: else
  fi;
  poll[g].newest = (IS_NEWER(server[s].copy, poll[g].newest) -> server[s].copy : poll[g].newest);
  expire(poll[g].fenced)
}

/*
 * A restorer takes a newer copy as a whole, and keeps it even if it then loses. The copy may be from behind its own
 * fence. Any other newer copy could also have come in a round, so the model does not try that twice.
 */
#define MAY_LEARN(s, e) \
  (IS_WRITTEN(e) && e > server[s].copy && \
   (GENERATION_OF(e) < server[s].fence || PLANTED(only_configuration_is_learned)))

inline learn(s, e) {
  printf("%c tries a restore, and learns of entry %d.%d\n", NAME(s), NUMBER(e));
  if
  :: PLANTED(only_configuration_is_learned) -> server[s].copy = e
  :: else -> apply(s, e)
  fi
}

inline try_to_found(g) {
  if
  :: PLANTED(outlived_answer_is_only_doubted) ->
       poll[g].fenced.caught_up = poll[g].fenced.caught_up & ~poll[g].outlived
  :: else
  fi;
  count(poll[g].fenced, poll[g].newest);
  if
  :: is_quorum ->
       printf("The restorer has a quorum, and founds generation %d\n", g);
       write(g, poll[g].newest, poll[g].history);
       change_config();
       entry[written].before = (PLANTED(restore_finishes_change) -> entry[written].after : entry[written].before);
       poll[g].is_open = false; poll[g].newest = 0; poll[g].history = 0; poll[g].outlived = 0;
       forget(poll[g].fenced);
       check_shown_entries()
  :: else
  fi
}

/* ---- Faults ---- */

inline go_back_to(s, e) {
  server[s].copy = e; server[s].history = entry[e].line; server[s].fence = GENERATION_OF(e)
}

/* The server gets a new incarnation, which no entry names yet. Its earlier answers stay where they are. */
inline restart(s) {
  server[s].is_caught_up = false;
  for (k : 0 .. POSITIONS - 1) { REMOVE(entry[k].names, s); expire(entry[k].synced) }
  for (k : 0 .. GENERATIONS - 1) { expire(poll[k].fenced) }
  if
  :: PLANTED(outlived_answer_is_only_doubted) ->
       for (i : 0 .. GENERATIONS - 1) { poll[i].outlived = poll[i].outlived | (poll[i].fenced.present & ONLY(s)) }
  :: else
  fi
}

inline restart_on_same_disk(s) {
  printf("%c restarts\n", NAME(s));
  same_disks++; restart(s);
  if
  :: PLANTED(fence_is_not_synced) -> server[s].fence = GENERATION_OF(server[s].copy)
  :: PLANTED(answer_before_sync) && INDEX_OF(server[s].copy) > 0 ->
       server[s].copy--; server[s].history = entry[server[s].copy].line
  :: PLANTED(restart_clears_mark_of_empty_journal) -> server[s].is_whole = true
  :: else
  fi
}

/* An old disk looks like any other. */
inline restart_on_old_disk(s, e) {
  check_limits(lost | ONLY(s));
  if
  :: is_within_limits ->
       printf("%c restarts on an old disk, which has entry %d.%d\n", NAME(s), NUMBER(e));
       old_disks++; ADD(lost, s); restart(s); go_back_to(s, e); server[s].is_whole = true
  :: else
  fi
}

inline restart_on_empty_disk(s) {
  check_limits(lost | ONLY(s));
  if
  :: is_within_limits ->
       printf("%c restarts on an empty disk\n", NAME(s));
       empty_disks++; ADD(lost, s); restart(s); go_back_to(s, 0); server[s].history = 0; server[s].is_whole = false
  :: else
  fi
}

/* ---- Everything that can happen. Spin tries every order. ---- */

/* Sets `pick` to any position for which condition(self, position) holds. It waits while there is none. */
#define OPTION(condition, e) :: d_step { (e) < POSITIONS && condition(self, (e)) -> pick = e }
#define OPTIONS(condition, e) OPTION(condition, e) OPTION(condition, e + 1) OPTION(condition, e + 2)
#if POSITIONS <= 6
#define CHOOSE(condition) if OPTIONS(condition, 0) OPTIONS(condition, 3) fi
#else
#define CHOOSE(condition) if OPTIONS(condition, 0) OPTIONS(condition, 3) OPTIONS(condition, 6) OPTIONS(condition, 9) fi
#endif

#define IS_NOT_NEWER(s, e) (IS_WRITTEN(e) && e <= server[s].copy)
#define IS_EARLIER(g, e)   (IS_WRITTEN(e) && GENERATION_OF(e) < g)

proctype Machine(byte self) {
  byte pick;
  do
  :: atomic { CHOOSE(ACCEPTS); d_step { take_round(self, pick); pick = 0 } }
#if LEARNING
  :: atomic { CHOOSE(MAY_LEARN); d_step { learn(self, pick); pick = 0 } }
#endif
  :: d_step { MAY_ANSWER(self, 1) -> answer_poll(self, 1) }
#if GENERATIONS > 2
  :: d_step { MAY_ANSWER(self, 2) -> answer_poll(self, 2) }
#endif
  :: d_step { same_disks < SAME_DISKS -> restart_on_same_disk(self) }
  :: d_step { empty_disks < EMPTY_DISKS && HAS(MAY_BE_EMPTY, self) -> restart_on_empty_disk(self) }
  :: atomic {
       old_disks < OLD_DISKS && (HAS(LAB_1, self) || PLANTED(old_disks_in_any_lab)) ->
       CHOOSE(IS_NOT_NEWER);
       d_step { restart_on_old_disk(self, pick); pick = 0 }
     }
  od
}

proctype Generation(byte self) {
  byte pick;
  do
  :: atomic {
       log_length[self] == 0 && !poll[self].is_open ->
       CHOOSE(IS_EARLIER);
       d_step { open_poll(self, pick); pick = 0 }
     }
  :: d_step { poll[self].is_open -> try_to_found(self) }
  :: d_step { MAY_APPEND(self) -> append(self) }
  :: d_step { MAY_APPEND(self) && entry[HEAD_OF(self)].names != ALL_SERVERS -> append(self); change_config() }
  :: d_step { MAY_BEGIN_CHANGE(self, MEMBERS_1) -> begin_change(self, MEMBERS_1) }
  :: d_step { MAY_BEGIN_CHANGE(self, MEMBERS_2) -> begin_change(self, MEMBERS_2) }
  :: d_step { MAY_BEGIN_CHANGE(self, MEMBERS_3) -> begin_change(self, MEMBERS_3) }
  :: d_step { MAY_CHANGE(self) && IS_JOINT(HEAD_OF(self)) -> finish_change(self) }
  od
}

/* The first generation has shown one entry. The members have it, and it names the newcomers, who have nothing yet. */
init {
  byte n;
  atomic {
    entry[0].line = ONLY(0); entry[0].before = MEMBERS_1; entry[0].after = MEMBERS_1;
    entry[0].names = ALL_SERVERS; entry[0].is_shown = true;
    log_length[0] = 1;
    for (n : 0 .. SERVERS - 1) {
      if
      :: HAS(MEMBERS_1, n) -> server[n].history = ONLY(0); server[n].is_whole = true; server[n].is_caught_up = true
      :: else
      fi;
      run Machine(n)
    }
    for (n : 0 .. GENERATIONS - 1) { run Generation(n) }
  }
}
