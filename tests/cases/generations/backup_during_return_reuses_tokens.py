"""A realm that a recovery takes over again starts a generation, although the backup holds its unconfirmed copy.

A realm returns to beta, which has an archive. beta is backed up while its copy of the realm waits for that archive. It
then takes the realm over, commits a post that nobody else gets, and is restored. The control's backup precedes the copy.
"""

from harness import Organization, create_archive_table, run_case
from harness.scenarios.backup_during_return import check_lost_cursor, lose_post_after_return


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta", tables=create_archive_table("archive"))
    realm, lost_cursor = lose_post_after_return(alpha, beta)
    beta.restore_backup("beta.backup")
    alpha.start_servers()
    beta.recover_station()
    return check_lost_cursor(realm, lost_cursor)


run_case(run_scenario, "the cursor of the lost post fails with invalid_cursor in both organizations")
