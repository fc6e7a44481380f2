//! Answers from an older state than a node has served.

use super::*;

/// The member's node serves the commit after the member's post.
fn serve_newer_commit(history: &mut HistoryBuilder) {
    history.commit_post_after(|_, _| {});
    history.add_read(|_, _| {});
}

#[test]
fn older_state_violates_p2_only_later_and_on_the_same_node() {
    let violation = &["P2 older_state"][..];
    for (node, overlap, expected) in [(MEMBER, 0, violation), (MEMBER, 2, &[]), (OWNER, 0, &[])] {
        assert_violations(expected, |history| {
            serve_newer_commit(history);
            history.add_read(|read, _| {
                (read.node, read.head) = (node, Some(get_basis(POST)));
                read.interval.start -= overlap;
            });
        });
    }
    assert_violations(violation, |history| {
        history.commit_post_after(|_, _| {});
        history.add_read(|read, log| {
            read.head = None;
            read.events.push(log[POST + 1]);
        });
        history.add_read(|read, _| read.head = Some(get_basis(POST)));
    });
}

#[test]
fn refusal_of_a_member_after_a_served_commit_violates_p2() {
    for code in [ErrorCode::UnknownRealm, ErrorCode::NotRealmMember] {
        assert_violations(&[], |history| history.add_read_refusal(code));
        assert_violations(&["P2 member_refused"], |history| {
            serve_newer_commit(history);
            history.add_read_refusal(code);
        });
        assert_violations(&[], |history| {
            serve_newer_commit(history);
            history.remove_member();
            history.add_read_refusal(code);
        });
    }
}

#[test]
fn subscription_after_a_served_removal_violates_p6() {
    assert_violations(&["P6 read_by_outsider"], |history| {
        history.remove_member();
        history.add_read(|read, _| (read.grant, read.through) = (get_grant(OWNER), None));
        history.add_read(|read, _| read.head = None);
    });
}
