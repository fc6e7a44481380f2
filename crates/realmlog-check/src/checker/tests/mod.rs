//! Each rule must report a valid history that was altered to break it.

mod bodies;
mod builder;
mod expiry;
mod lost_history;
mod records;
mod served_order;
mod transfers;

use realmlog_client::EventOrder;
use realmlog_protocol::{
    Action, AgentId, Basis, CircleScope, ErrorCode, EventId, ExpectedVersion, GrantId, Hash,
    Permission, RealmId, RecordKey, Role, Scope, Selection,
};

use self::builder::*;
use super::check_history;
use crate::history::*;

#[track_caller]
fn assert_violations(expected_rules: &[&str], alter: impl FnOnce(&mut HistoryBuilder)) {
    let mut history = HistoryBuilder::new();
    alter(&mut history);
    let report = check_history(&history.build_records()).unwrap();
    let rules: Vec<_> = report.violations.keys().copied().collect();
    assert_eq!(rules, expected_rules, "{:#?}", report.violations);
}

#[test]
fn permitted_behaviour_is_no_violation() {
    assert_violations(&[], |history| {
        history.retry_with_receipt(|_| {});
        history.retry_post(Answer::Refused(ErrorCode::Overloaded, String::new()));
        history.append_post(Answer::Unknown(ErrorCode::Timeout, String::new()));
        history.add_read(|read, _| read.events[2].body = ReadBody::InTransit);
        history.add_read(|read, _| read.head = None);
        history.add_applied_commit(get_basis(POST), 1);
        history.add_catch_up(29 * SECOND, POST);
        history.add_outage(OWNER, |history| history.retry_with_receipt(|_| {}));
        history.commit_post_after(|history, _| history.revoke_grant(MEMBER));
        history.add_stored_body(100 * SECOND, POST);
        history.records.push(Record::BodyCount { node: MEMBER, realm: REALM, body_count: 5 });
        history.add_live_grants(Vec::new());
    });
}

#[test]
fn lost_and_forked_data_violates_p1() {
    assert_violations(&["P1 lost_commit", "P1 lost_event"], |history| history.log.truncate(POST));
    assert_violations(&["P1 lost_commit"], |history| {
        history.add_applied_commit(get_basis(POST + 1), 1)
    });
    assert_violations(&["P1 lost_commit"], |history| {
        history.add_applied_commit(get_basis(POST), 2)
    });
    assert_violations(&["P1 lost_body"], |history| history.log[POST].body = ReadBody::InTransit);
    assert_violations(&["P1 fork"], |history| {
        history.retry_with_receipt(|receipt| receipt.commit_hash = Hash::ZERO)
    });
    assert_violations(&["P1 fork"], |history| {
        history.retry_with_receipt(|receipt| receipt.previous_hash = Hash::ZERO)
    });
    assert_violations(&["P1 invalid_receipt"], |history| {
        history.retry_with_receipt(|receipt| receipt.is_valid = false)
    });
    assert_violations(&["P1 invalid_receipt"], |history| {
        history.retry_with_receipt(|receipt| {
            receipt.station = Some(get_identity(MEMBER).organization)
        });
    });
    assert_violations(&["P1 lost_grant"], |history| {
        history.add_live_grants(Vec::new());
    });
    assert_violations(&["P1 lost_revocation"], |history| {
        history.revoke_grant(MEMBER);
        history.add_live_grants(vec![get_grant(MEMBER)]);
    });
}

#[test]
fn disagreement_gaps_and_reordering_violate_p2() {
    assert_violations(&["P2 different_digests"], |history| {
        history.add_applied_commit(Basis { state_digest: Hash::ZERO, ..get_basis(POST) }, 1);
    });
    assert_violations(&["P2 gap"], |history| {
        history.append_post(Answer::Unknown(ErrorCode::Timeout, String::new()));
        history.log[POST + 1].cursor.commit_number += 1;
    });
    for timestamp in [9, 60_000] {
        assert_violations(&["P2 wrong_time"], |history| history.log[POST].timestamp = timestamp);
    }
    assert_violations(&["P2 reordered_read"], |history| {
        history.add_read(|read, _| read.events.swap(0, 1))
    });
    assert_violations(&["P2 stale_read"], |history| {
        history.add_read(|read, _| read.min_commit = Some(9))
    });
    for head in [Some(get_basis(POST)), None] {
        assert_violations(&["P2 omitted_event"], |history| {
            history.add_read(|read, log| (read.head, read.events) = (head, log[..2].to_vec()));
        });
    }
    assert_violations(&["P2 reordered_batch"], |history| {
        history.records.retain(|record| !matches!(record, Record::Request(_)));
        let get_answer =
            |number: usize| (history.log[number].id, Answer::Committed(create_receipt(number)));
        history.add_request([2, 1].map(get_answer).to_vec());
    });
}

#[test]
fn events_without_a_continuous_role_violate_p3() {
    let expected = ["P3 missing_role"];
    for (signer, circle, action) in [
        (OUTSIDER, ROOT_CIRCLE, Action::MessagePost),
        (MEMBER, CHILD_CIRCLE, Action::MessagePost),
        (MEMBER, ROOT_CIRCLE, Action::CircleCreate),
    ] {
        assert_violations(&expected, |history| history.commit_action(signer, circle, action));
    }
    let member = get_identity(MEMBER);
    for (signer, action) in [
        (MEMBER, Action::MemberLeave),
        (OWNER, Action::MemberSetRole { member, role: Role::Reader }),
        (OWNER, Action::OrganizationRemove { organization: member.organization }),
    ] {
        assert_violations(&expected, |history| {
            history
                .commit_post_after(|history, _| history.commit_action(signer, ROOT_CIRCLE, action));
        });
    }
    let rejoin = |history: &mut HistoryBuilder| {
        history.remove_member();
        history.add_member(ROOT_CIRCLE);
    };
    assert_violations(&expected, |history| history.commit_post_after(|history, _| rejoin(history)));
    assert_violations(&expected, |history| {
        history.add_member(CHILD_CIRCLE);
        rejoin(history);
        history.commit_action(MEMBER, CHILD_CIRCLE, Action::MessagePost);
    });
}

#[test]
fn events_outside_their_scope_or_preconditions_violate_p3() {
    let child_scope = CircleScope { circle: CHILD_CIRCLE, include_descendants: true };
    for scope in [
        Scope { realms: Selection::Only(vec![RealmId::ZERO]), ..Scope::ANY },
        Scope { circles: Selection::Only(vec![child_scope]), ..Scope::ANY },
        Scope { actions: Selection::Only(vec![Permission::Read]), ..Scope::ANY },
    ] {
        assert_violations(&["P3 out_of_scope"], |history| history.add_ancestor(scope));
    }
    assert_violations(&["P3 wrong_basis"], |history| {
        history.commit_post_after(|_, post| post.basis.state_digest = Hash::ZERO)
    });
    assert_violations(&["P3 late_event"], |history| {
        history.commit_post_after(|_, post| post.not_after = Some(9))
    });
    assert_violations(&["P3 version_conflict"], |history| {
        let (key, expected) = (RecordKey::ZERO, ExpectedVersion::Absent);
        for _ in 0..2 {
            history.commit_action(
                MEMBER,
                ROOT_CIRCLE,
                Action::RecordPut { key, expected, hold_until: None, override_hold: false },
            );
        }
    });
    assert_violations(&["P3 unsigned_event"], |history| {
        history.log.push(ReadEvent { id: EventId::ZERO, ..history.log[POST] })
    });
    assert_violations(&["P3 revoked_at_frontier"], |history| {
        let sibling = IssuedGrant {
            id: GrantId::ZERO,
            person: get_identity(MEMBER),
            agent: AgentId::ZERO,
            expires_at: None,
            chain: Vec::new(),
            interval: history.advance_time(),
        };
        history.records.push(Record::Grant(sibling));
        history.commit_post_after(|history, _| {
            history.revoke_grant(MEMBER);
            history.commit_post_after(|_, post| post.grant = GrantId::ZERO);
        });
    });
}

#[test]
fn success_without_a_majority_and_slow_catch_up_violate_p4() {
    let expected = ["P4 success_without_majority"];
    for person in [OWNER, MEMBER] {
        assert_violations(&expected, |history| {
            history.add_outage(person, |history| history.commit_post_after(|_, _| {}))
        });
    }
    assert_violations(&expected, |history| {
        history.add_outage(MEMBER, |history| history.add_read(|_, _| {}))
    });
    assert_violations(&["P4 slow_catch_up"], |history| history.add_catch_up(31 * SECOND, POST));
    assert_violations(&["P4 slow_catch_up"], |history| history.add_catch_up(0, POST - 1));
    assert_violations(&["P4 uncommitted_read"], |history| {
        history.add_read(|read, _| read.events[2].timestamp = 11)
    });
    assert_violations(&["P4 uncommitted_read"], |history| {
        let cursor = create_receipt(POST + 1).cursor;
        history.add_read(|read, log| {
            read.events.push(ReadEvent { id: EventId::ZERO, cursor, ..log[POST] })
        });
    });
}

#[test]
fn removed_node_that_votes_again_violates_p4() {
    for (applied_index, expected) in [(7, &[][..]), (8, &["P4 removed_node_votes"])] {
        assert_violations(expected, |history| {
            let reports = vec![
                VoterReport { is_voter: false, applied_index: 6, last_log_index: 8 },
                VoterReport { is_voter: true, applied_index, last_log_index: applied_index },
            ];
            history.records.push(Record::NodeRemoval { node: MEMBER, reports });
        });
    }
}

#[test]
fn use_of_a_revoked_grant_violates_p5() {
    for revoked_link in [MEMBER, OUTSIDER] {
        assert_violations(&["P5 commit_after_revocation"], |history| {
            history.add_ancestor(Scope::ANY);
            history.revoke_grant(revoked_link);
            history.commit_action(MEMBER, ROOT_CIRCLE, Action::MessagePost);
        });
    }
    assert_violations(&["P5 read_after_revocation"], |history| {
        history.revoke_grant(MEMBER);
        history.add_read(|_, _| {});
    });
    assert_violations(&["P5 stored_revocation_ignored"], |history| {
        history.commit_post_after(|history, _| {
            history.revoke_grant(MEMBER);
            let (grant, stations) = (get_grant(MEMBER), vec![get_identity(OWNER).organization]);
            history.records.push(Record::RevocationStored { grant, stations, time: history.time });
            history.commit_action(OWNER, ROOT_CIRCLE, Action::MessagePost);
        });
    });
}

#[test]
fn disclosure_outside_a_circle_violates_p6() {
    let expected = ["P6 read_by_outsider"];
    for is_page in [true, false] {
        assert_violations(&expected, |history| {
            history.add_read(|read, log| {
                (read.head, read.events) = (read.head.filter(|_| is_page), log.to_vec())
            });
            history.add_member(CHILD_CIRCLE);
        });
        assert_violations(&expected, |history| {
            history.remove_member();
            history.commit_action(OWNER, ROOT_CIRCLE, Action::MessagePost);
            history.add_read(|read, log| {
                (read.head, read.events) = (read.head.filter(|_| is_page), vec![log[POST + 2]])
            });
        });
    }
    assert_violations(&["P6 body_on_foreign_disk"], |history| {
        history.commit_action(OWNER, CHILD_CIRCLE, Action::MessagePost);
        history.add_stored_body(0, POST + 1);
    });
    assert_violations(&["P6 excess_bodies"], |history| {
        history.records.push(Record::BodyCount { node: MEMBER, realm: REALM, body_count: 4 });
    });
}

#[test]
fn filtered_page_must_match_its_filter_and_reveal_no_other_circle() {
    let filter = ReadFilter { action: Some(Permission::MessagePost), ..ReadFilter::default() };
    for (expected, first_index, skipped_count) in [
        (&[][..], 2, 3),
        (&["P2 omitted_event"], 3, 4),
        (&["P2 unselected_event"], 1, 2),
        (&["P6 revealing_count"], 2, 2),
    ] {
        assert_violations(expected, |history| {
            history.add_read(|read, _| {
                read.events.drain(..first_index);
                (read.filter, read.skipped_count) = (filter, Some(skipped_count));
            })
        });
    }
    // The page covers the log through the post, and the filter selects only the post.
    for (expected, order) in
        [(&[][..], EventOrder::Oldest), (&["P6 revealing_cursor"], EventOrder::Newest)]
    {
        assert_violations(expected, |history| {
            history.add_read(|read, _| {
                read.events.drain(..2);
                (read.filter, read.continuation) = (filter, Some(order));
            })
        });
    }
    assert_violations(&["P6 revealing_cursor"], |history| {
        history.add_read(|read, _| {
            (read.filter.until, read.events) = (Some(0), Vec::new());
            read.continuation = Some(EventOrder::Oldest);
        })
    });
    assert_violations(&["P6 read_by_outsider"], |history| {
        history.add_read(|read, _| {
            (read.filter.circle, read.events) = (Some(CHILD_CIRCLE), Vec::new())
        })
    });
}

#[test]
fn duplicates_and_untrue_outcomes_violate_p7() {
    let refusal = || Answer::Refused(ErrorCode::NotRealmMember, String::new());
    assert_violations(&["P7 different_receipt", "P7 duplicate_event"], |history| {
        history.commit_post_after(|history, post| {
            (post.id, post.basis) = (history.log[POST].id, get_basis(POST - 1))
        });
    });
    assert_violations(&["P7 different_receipt"], |history| {
        history.retry_with_receipt(|receipt| receipt.cursor.entry_index = 1)
    });
    assert_violations(&["P7 retry_refused"], |history| history.retry_post(refusal()));
    assert_violations(&["P7 refused_event_committed"], |history| history.append_post(refusal()));
    assert_violations(&["P7 expired_event_committed"], |history| {
        history.append_post(Answer::Expired)
    });
}

#[test]
fn failures_and_unfounded_refusals_violate_liveness() {
    assert_violations(&["liveness failure"], |history| {
        history.records.push(Record::Failure { message: String::new() })
    });
    for code in [
        ErrorCode::GrantRevoked,
        ErrorCode::GrantExpired,
        ErrorCode::NotAuthor,
        ErrorCode::InvalidRequest,
        ErrorCode::WrongBasisDigest,
        ErrorCode::Quarantined,
    ] {
        assert_violations(&["liveness unfounded_refusal"], |history| {
            let post = history.sign_post();
            history.records.push(Record::Event(post.clone()));
            history.add_request(vec![(post.id, Answer::Refused(code, String::new()))]);
        });
    }
    let report = check_history(&HistoryBuilder::new().records).unwrap();
    assert!(report.violations.contains_key("liveness no_final_log"));
}

#[test]
fn history_with_undefined_references_is_an_error() {
    let mut records = HistoryBuilder::new().build_records();
    records.remove(1 + MEMBER);
    assert!(check_history(&records).unwrap_err().to_string().contains("no earlier record defines"));
    assert!(check_history(&[]).is_err());
}
