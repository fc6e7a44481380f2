//! Edits, redactions and retention.

use realmlog_protocol::MessageReference;

use super::*;

#[test]
fn change_of_another_persons_message_violates_p3() {
    assert_violations(&["P3 edit_by_other_person"], |history| {
        history.commit_action(OWNER, ROOT_CIRCLE, Action::MessageEdit(history.get_message()))
    });
    for (signer, author, expected) in
        [(OWNER, MEMBER, &[][..]), (MEMBER, OWNER, &["P3 missing_role"])]
    {
        assert_violations(expected, |history| {
            let mut message = history.get_message();
            message.author = get_identity(author);
            history.commit_action(signer, ROOT_CIRCLE, Action::MessageRedact(message));
        });
    }
}

#[test]
fn body_that_is_withheld_without_a_cause_violates_p1() {
    use ReadBody::*;
    for body in [None, Content(2), Redacted, Gone, Malformed] {
        assert_violations(&["P1 lost_body"], |history| history.log[POST].body = body);
        assert_violations(&["P1 wrong_body"], |history| {
            history.add_read(|read, _| read.events[2].body = body)
        });
    }
}

#[test]
fn redaction_through_another_circle_covers_nothing_and_violates_p6() {
    assert_violations(&["P1 lost_body", "P6 misdirected_redaction"], |history| {
        history.commit_action(OWNER, CHILD_CIRCLE, Action::MessageRedact(history.get_message()));
        history.log[POST].body = ReadBody::Redacted;
    });
}

#[test]
fn misdirected_redaction_needs_an_edit_in_its_circle_and_a_redacted_post() {
    let violation = &["P6 misdirected_redaction"][..];
    for (has_edit, is_post_redacted, expected) in
        [(true, true, &[][..]), (true, false, violation), (false, true, violation)]
    {
        assert_violations(expected, |history| {
            let message = history.get_message();
            history.add_member(CHILD_CIRCLE);
            if has_edit {
                history.commit_action(MEMBER, CHILD_CIRCLE, Action::MessageEdit(message));
            }
            if is_post_redacted {
                history.redact_post();
            }
            history.commit_action(MEMBER, CHILD_CIRCLE, Action::MessageRedact(message));
        });
    }
}

#[test]
fn post_after_its_misdirected_redaction_violates_p6() {
    assert_violations(&["P6 misdirected_redaction"], |history| {
        history.commit_post_after(|history, post| {
            let message = MessageReference { author: get_identity(MEMBER), post: post.id };
            history.commit_action(OWNER, CHILD_CIRCLE, Action::MessageRedact(message));
        });
    });
}

#[test]
fn only_an_earlier_committed_misdirected_redaction_explains_a_refused_post() {
    let violation = &["liveness unfounded_refusal"][..];
    for (is_committed, is_earlier, expected) in
        [(true, true, &[][..]), (false, true, violation), (true, false, violation)]
    {
        assert_violations(expected, |history| {
            let post = history.sign_post();
            history.records.push(Record::Event(post.clone()));
            let refuse_post = |history: &mut HistoryBuilder| {
                let answer = Answer::Refused(ErrorCode::InvalidRequest, String::new());
                history.add_request(vec![(post.id, answer)]);
            };
            if !is_earlier {
                refuse_post(history);
            }
            let message = MessageReference { author: get_identity(MEMBER), post: post.id };
            let redaction = history.sign_event(OWNER, CHILD_CIRCLE, Action::MessageRedact(message));
            if is_committed {
                history.commit_event(redaction);
            } else {
                history.records.push(Record::Event(redaction));
            }
            if is_earlier {
                refuse_post(history);
            }
        });
    }
}

#[test]
fn only_an_old_message_may_be_gone() {
    let violation = &["P1 wrong_body"][..];
    assert_violations(violation, |history| {
        history.add_read(|read, _| read.events[2].body = ReadBody::Gone);
        history.redact_post();
    });
    for (delay, index, expected) in
        [(SECOND, 2, &[][..]), (0, 2, violation), (SECOND, 0, violation)]
    {
        assert_violations(expected, |history| {
            history.add_retention(SECOND);
            history.time += delay;
            history.add_read(|read, _| read.events[index].body = ReadBody::Gone);
        });
    }
}

#[test]
fn redacted_body_in_an_answer_violates_p6() {
    let expected = ["P6 redacted_body_served"];
    let redact_and_read = |history: &mut HistoryBuilder| {
        history.redact_post();
        history.add_read(|read, _| read.events[2].body = ReadBody::Redacted);
    };
    assert_violations(&[], |history| {
        history.add_read(|_, _| {});
        redact_and_read(history);
    });
    for is_page in [true, false] {
        assert_violations(&expected, |history| {
            redact_and_read(history);
            history.add_read(|read, _| read.head = read.head.filter(|_| is_page));
        });
    }
    assert_violations(&expected, |history| {
        history.redact_post();
        history.commit_action(MEMBER, ROOT_CIRCLE, Action::MessageEdit(history.get_message()));
        history.add_read(|read, log| (read.head, read.events) = (None, vec![log[POST + 2]]));
        let Some(Record::Read(read)) = history.records.last_mut() else { unreachable!() };
        read.through = None;
    });
}

#[test]
fn body_that_stays_on_disk_violates_p6() {
    for (delay, expected) in [(79, &[][..]), (81, &["P6 redacted_body_on_disk"])] {
        assert_violations(expected, |history| {
            history.redact_post();
            history.add_stored_body(delay * SECOND, POST);
        });
    }
    for (delay, expected) in [(89, &[][..]), (91, &["P6 expired_body_on_disk"])] {
        assert_violations(expected, |history| {
            history.add_retention(10 * SECOND);
            history.add_stored_body(delay * SECOND, POST);
        });
    }
}
