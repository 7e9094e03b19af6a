use kumo_log::PublicKey;

use super::*;

const TODAY: u32 = 20_000;
const KEYS: [PublicKey; 2] = [PublicKey([1; 32]), PublicKey([2; 32])];
/// 10 bytes a second.
const BUDGET: u64 = 864_000;
const FULL_BALANCE: i64 = 72_000;
const SECOND: Duration = Duration::from_secs(1);

fn open_account(index: usize, budget: Option<u64>) -> SiteAccount {
    let mut account = SiteAccount::default();
    account.set_site(Some("camp".to_owned()));
    account.record_own_usage((KEYS[index], TODAY), budget, 0);
    account.accrue_budget(Duration::ZERO, None);
    account
}

#[test]
fn balance_is_limited_to_two_hours_or_the_next_grant_and_to_a_debt_of_one_day() {
    let mut account = open_account(0, Some(BUDGET));
    for (required_bytes, expected) in [
        (None, FULL_BALANCE),
        (Some(100_000), 100_000),
        (None, 100_000),
    ] {
        account.accrue_budget(DAY, required_bytes);
        assert_eq!(account.get_balance(), expected);
    }
    account.record_own_usage((KEYS[0], TODAY), Some(BUDGET), u64::MAX);
    assert_eq!(account.get_balance(), -(BUDGET as i64));
    (0..1_000).for_each(|_| account.accrue_budget(SECOND / 64, None));
    assert_eq!(account.get_balance(), 156 - BUDGET as i64);
}

#[test]
fn returning_device_adopts_the_balance_and_adds_no_byte_twice() {
    let (mut relay, mut absent) = (open_account(0, Some(BUDGET)), open_account(1, None));
    absent.merge_account((KEYS[0], &relay), TODAY, |_| true);
    for _ in 0..24 {
        relay.accrue_budget(DAY / 24, None);
        relay.record_own_usage((KEYS[0], TODAY), Some(BUDGET), BUDGET / 24);
    }
    absent.accrue_budget(DAY, None);
    absent.record_own_usage((KEYS[1], TODAY), None, 500);
    for _ in 0..2 {
        absent.merge_account((KEYS[0], &relay), TODAY, |_| true);
        relay.merge_account((KEYS[1], &absent), TODAY, |_| true);
        for account in [&relay, &absent] {
            assert_eq!(account.list_day_bytes(), [(TODAY, BUDGET + 500)].into());
            assert_eq!(account.get_balance(), FULL_BALANCE / 2 - 500);
        }
    }
}

#[test]
fn smallest_setting_applies_until_it_is_removed_or_its_device_is_gone() {
    let (mut first, second) = (
        open_account(0, Some(BUDGET)),
        open_account(1, Some(BUDGET / 2)),
    );
    let mut other_site = second.clone();
    other_site.set_site(Some("truck".to_owned()));
    other_site.record_own_usage((KEYS[1], TODAY), Some(1), 100);
    first.merge_account((KEYS[1], &other_site), TODAY, |_| true);
    assert_eq!(
        (first.find_budget(), first.count_total_bytes()),
        (Some((BUDGET, KEYS[0])), 0)
    );
    first.merge_account((KEYS[1], &second), TODAY, |_| true);
    assert_eq!(first.find_budget(), Some((BUDGET / 2, KEYS[1])));

    let [mut unset, mut removed, mut absent] = [(); 3].map(|()| first.clone());
    unset.record_own_usage((KEYS[1], TODAY), None, 0);
    unset.merge_account((KEYS[0], &first), TODAY, |_| true);
    removed.remove_expired(TODAY, |key| *key == KEYS[0]);
    absent.record_own_usage((KEYS[0], TODAY + 32), Some(BUDGET), 0);
    absent.remove_expired(TODAY + 32, |_| true);
    for account in [unset, removed, absent] {
        assert_eq!(account.find_budget(), Some((BUDGET, KEYS[0])));
    }
}

#[test]
fn chain_times_keep_old_ages_within_a_bounded_number_of_samples() {
    let mut times = ChainTimes::default();
    (1..=100_000).for_each(|count| times.record_count(SECOND * count, count.into()));
    let now = SECOND * 100_000;
    assert_eq!(times.get_age_ms(now, 100_000), None);
    assert_eq!(times.get_age_ms(now, 99_900), Some(99_000));
    let age_ms = times.get_age_ms(now, 92_800).unwrap();
    assert!((7_199_000..7_300_000).contains(&age_ms), "{age_ms}");
}

#[test]
fn hub_grants_once_per_allowance_and_prefers_the_cheaper_step() {
    let (mut grantor, times) = (Grantor::default(), ChainTimes::default());
    let mut costs = ViewCosts {
        site_count: 10,
        certified_count: 10,
        hub_count: 30,
        entry_bytes: 50_000,
        step: Some((20, 8_000)),
    };
    let allowance = |balance| Allowance {
        bytes_per_day: BUDGET,
        granted_count: 0,
        expired_count: 0,
        balance_bytes: Some(balance),
        is_full: true,
    };
    let advance = |grantor: &mut Grantor, costs| {
        let (grant, _) = grantor.advance(SECOND, costs, &times, false);
        grant.map(|grant| (grant.checkpoint_count, grant.required_bytes))
    };
    grantor.handle_allowance(allowance(7_999));
    assert_eq!(advance(&mut grantor, costs), Some((0, Some(8_000))));
    assert_eq!(advance(&mut grantor, costs), None);
    grantor.handle_allowance(allowance(60_000));
    assert_eq!(advance(&mut grantor, costs), Some((20, None)));
    // This allowance has crossed the grant.
    grantor.handle_allowance(allowance(60_000));
    (costs.site_count, costs.step) = (20, None);
    assert_eq!(
        (advance(&mut grantor, costs), grantor.get_limit()),
        (None, 20)
    );
}

fn create_grant(checkpoint_count: u64) -> Grant {
    Grant {
        checkpoint_count,
        present_age_ms: Some(0),
        granted_age_ms: None,
        required_bytes: None,
    }
}

#[test]
fn older_grant_of_another_hub_does_not_lower_the_granted_count() {
    let mut sender = AllowanceSender::default();
    sender.handle_grant(SECOND, create_grant(30));
    sender.handle_grant(SECOND, create_grant(28));
    let allowance = sender.update_allowance(&open_account(0, Some(BUDGET)), 30);
    assert_eq!(allowance.unwrap().granted_count, 30);
}

#[test]
fn unreachable_grant_expires_and_the_hub_grants_again() {
    let (mut sender, mut grantor) = (AllowanceSender::default(), Grantor::default());
    let (account, times) = (open_account(0, Some(BUDGET)), ChainTimes::default());
    let mut grants = Vec::new();
    // The site stays at 28 checkpoints, because no step arrives.
    for minute in 0..40 {
        let now = SECOND * 60 * minute;
        sender.expire_grant(now, 28);
        grantor.handle_allowance(sender.update_allowance(&account, 28).unwrap());
        let costs = ViewCosts {
            site_count: 28,
            certified_count: 28,
            hub_count: 100,
            entry_bytes: 1_000_000,
            step: Some((30 + u64::from(minute), 8_000)),
        };
        if let (Some(grant), _) = grantor.advance(now, costs, &times, false) {
            grants.push((minute, grant.checkpoint_count));
            sender.handle_grant(now, grant);
        }
    }
    assert_eq!(grants, [(0, 30), (11, 41), (32, 62)]);
}

#[test]
fn view_stays_outdated_after_its_grant_has_expired() {
    let mut sender = AllowanceSender::default();
    sender.handle_grant(SECOND, create_grant(30));
    let expires_at = sender.expire_grant(SECOND, 28);
    sender.expire_grant(expires_at, 28);
    let allowance = sender.update_allowance(&open_account(0, Some(BUDGET)), 28);
    assert!(allowance.unwrap().balance_bytes.is_some());
    assert_eq!(sender.outdated_since, Some(PastTime::from_age(SECOND, 0)));
}
