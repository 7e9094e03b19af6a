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
        hub_count: 30,
        entry_bytes: 50_000,
        step: Some((20, 8_000)),
    };
    let allowance = |balance| Allowance {
        bytes_per_day: BUDGET,
        granted_count: 0,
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
