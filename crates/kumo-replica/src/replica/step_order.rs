//! The steps of [`Replica::advance`](crate::Replica::advance), and the reasons for their order.

/// One call of one component. The events of a step are routed before the next step.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Step {
    AdmitBatches,
    DisplaceLeader,
    PaceBacklog,
    RunConfirmer,
    SaveConfirmerState,
    WriteAnchor,
    ReportForks,
    SearchForks,
    ScanMissingLogs,
    ChangeMembership,
    UpdateViewTarget,
    UpdateGuarantees,
    UpdateReadiness,
    UpdateLinks,
    CompareChains,
    SendMemberUpdates,
    RelayQuorumReports,
    ProbeDisk,
    SelectCheckpointSources,
    ReattachEntries,
    ExchangeEntries,
    UploadAsRemovedMember,
    InstallSnapshot,
    StoreSnapshots,
    CommitEarlyCheckpoints,
    SupplySnapshots,
    RepairOutcomes,
    SupplyCheckpoints,
    RepairHistory,
    ReportLag,
    SampleProgress,
    ReportFleet,
    ReportRecovery,
    ExpireIdempotencyRecords,
    ReleaseWaiters,
    StartSync,
    MaintainStorage,
}

pub(crate) const STEP_ORDER: &[Step] = &[
    // 1. Confirm. Admission comes first, so that a proposal has the admitted entries.
    Step::AdmitBatches,
    Step::DisplaceLeader,
    Step::PaceBacklog,
    Step::RunConfirmer,
    Step::SaveConfirmerState,
    // 2. Append control entries, which depend on the chain and the leader after step 1.
    Step::WriteAnchor,
    Step::ReportForks,
    Step::SearchForks,
    Step::ScanMissingLogs,
    Step::ChangeMembership,
    // 3. Give the view all of those changes at once.
    Step::UpdateViewTarget,
    Step::UpdateGuarantees,
    Step::UpdateReadiness,
    // 4. Compute this node's status and route, which the steps of 5 read.
    Step::UpdateLinks,
    Step::CompareChains,
    Step::SendMemberUpdates,
    Step::RelayQuorumReports,
    Step::ProbeDisk,
    // 5. Replicate.
    Step::SelectCheckpointSources,
    Step::ReattachEntries,
    Step::ExchangeEntries,
    Step::UploadAsRemovedMember,
    // An installed snapshot may remove members, so it precedes what is supplied.
    Step::InstallSnapshot,
    Step::StoreSnapshots,
    Step::CommitEarlyCheckpoints,
    Step::SupplySnapshots,
    // A relay forwards the snapshot that it was just offered only once it has the members at it.
    Step::SendMemberUpdates,
    Step::RepairOutcomes,
    // A subscriber that was just offered a snapshot gets no checkpoints.
    Step::SupplyCheckpoints,
    Step::RepairHistory,
    Step::ReportLag,
    Step::SampleProgress,
    Step::ReportFleet,
    Step::ReportRecovery,
    // 6. Start one sync for the changes of all earlier steps.
    Step::ExpireIdempotencyRecords,
    Step::ReleaseWaiters,
    Step::StartSync,
    Step::MaintainStorage,
];
