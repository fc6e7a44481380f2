"""The API of the cases in tests/cases. docs/testing.md describes it."""

from harness.archives import create_archive_table, enable_archive, start_minio, wait_for_manifest
from harness.certificates import (
    AUTHORITY_EXTENSIONS,
    SERVER_EXTENSIONS,
    create_authority,
    enable_tls,
    issue_certificate,
    publish_client_url,
)
from harness.child_processes import processes, run_process, run_program, start_process, summarize_result
from harness.cli import (
    build_cli_command,
    create_shell_environment,
    retry_cli,
    run_cli,
    run_json,
    run_shell_script,
    set_default_binary,
)
from harness.clocks import (
    build_faketime_environment,
    create_faketime_environment,
    enable_faketime,
    set_clock_offset,
    simulate_reboot,
)
from harness.delayed_link import DelayedLink
from harness.environment import (
    BINARY,
    BINARY_0_3_0,
    BINARY_6391EE76,
    IS_CONTROL,
    PROGRAM_DIRECTORY,
    PROJECT_DIRECTORY,
    START_TIME,
    WORK_DIRECTORY,
    log_progress,
)
from harness.files import find_files_with, measure_directory, sample_disk_usage
from harness.fixtures import open_fixture
from harness.http_proxies import DelayingProxy, FaultProxy, fail_first_batch
from harness.load_balancers import find_tunnel_node, start_haproxy, start_nginx
from harness.mcp import McpServer
from harness.nodes import (
    Node,
    find_leader,
    get_doctor_line,
    list_endpoint_options,
    make_leader,
    start_servers,
    stop_servers,
    wait_for_realm_finding,
)
from harness.organizations import (
    Organization,
    Station,
    add_context,
    add_person,
    create_organization,
    get_person_reference,
)
from harness.outcome import run_case, run_comparison_case
from harness.partitions import partitioned_nodes, peer_stream_gates, refused_dialers, start_peer_proxy
from harness.ports import allocate_port
from harness.raw_events import (
    POST_ACTION,
    ContextSigner,
    compute_hash,
    list_log_order,
    read_root_secret,
    submit_request,
)
from harness.realms import (
    count_body_statuses,
    count_wrong_lists,
    create_pending_realm,
    create_realm,
    create_shared_realm,
    invite_person,
    post_filler,
    post_lines,
    post_message,
    read_body_status,
    transfer_realm,
    wait_for_head,
)
from harness.recovery import (
    build_recover_arguments,
    certify_key,
    count_unreported_organizations,
    recover_station,
    restore_backup,
    run_recovery,
    sign_members,
)
from harness.sdk_clients import (
    SteppedClient,
    build_python_command,
    build_rust_client,
    build_typescript_command,
    post_from_agents,
    run_python_client,
    run_typescript_client,
)
from harness.signers import Realm, Signer, SigningOrganization
from harness.strace import attach_strace
from harness.throttled_link import ThrottledLink, count_lagging_realms, create_linked_organizations
from harness.transfer_faults import (
    commit_transfers_before_copy,
    enable_fault_injection,
    hide_backups,
    is_commit_before_copy,
    run_uncopied_case,
    set_faults,
    start_transfer,
    transfer_during_recoveries,
)
from harness.volumes import (
    LoopVolume,
    mount_file_system,
    mount_points,
    move_data_to_volume,
    move_identity_to_volume,
    unmount_file_system,
)
from harness.waiting import WaitTimeoutError, wait_until
