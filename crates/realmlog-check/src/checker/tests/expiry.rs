//! Grants that expire.

use super::*;

fn assert_violations_after(
    delay: Time,
    expected_rules: &[&str],
    alter: impl FnOnce(&mut HistoryBuilder),
) {
    assert_violations(expected_rules, |history| {
        history.set_expiry();
        history.time += delay;
        alter(history);
    });
}

fn commit_post_and_read(history: &mut HistoryBuilder) {
    history.commit_post_after(|_, _| {});
    history.add_read(|_, _| {});
}

#[test]
fn use_of_an_expired_grant_violates_p3() {
    assert_violations_after(0, &[], commit_post_and_read);
    let expected = ["P3 commit_after_expiry", "P3 read_after_expiry"];
    assert_violations_after(3 * SECOND, &expected, commit_post_and_read);
}

#[test]
fn only_a_slow_clock_of_its_organization_delays_an_expiry() {
    let violations = &["P3 commit_after_expiry", "P3 read_after_expiry"][..];
    for (person, expected) in [(MEMBER, &[][..]), (OWNER, violations)] {
        assert_violations_after(3 * SECOND, expected, |history| {
            let organization = get_identity(person).organization;
            history.records.push(Record::SlowClock { organization, time: 0 });
            commit_post_and_read(history);
        });
    }
    assert_violations_after(0, violations, |history| {
        let organization = get_identity(MEMBER).organization;
        history.records.push(Record::SlowClock { organization, time: 0 });
        history.add_catch_up(3 * SECOND, POST);
        commit_post_and_read(history);
    });
}

#[test]
fn expired_grant_may_be_unlisted_and_refused_but_keeps_its_receipts() {
    let refusal = || Answer::Refused(ErrorCode::GrantExpired, String::new());
    assert_violations_after(SECOND, &[], |history| {
        history.add_live_grants(Vec::new());
        let post = history.sign_post();
        history.records.push(Record::Event(post.clone()));
        history.add_request(vec![(post.id, refusal())]);
    });
    assert_violations_after(SECOND, &["P7 retry_refused"], |history| history.retry_post(refusal()));
}
